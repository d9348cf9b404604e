# A false event id had a whole prompt tokenised on an I/O thread

**Found by** an independent reading of the code (by a model), as a lead.

**How it showed.** Only in the code. A flood of resumes that named another seed on a busy machine showed no delay beyond the noise.

**Cause.** An id carries the tenant's seed, so that a stream resumes across a purge. For any other seed `Digest::new` read all the prompt's tokens and hashed them in place, outside the tenant's turns.

**Fix.** That work waits for one of the tenant's turns at tokenising, and runs on another thread.

**Test.** `an_event_id_of_another_seed_has_no_prompt_read_again_on_a_sockets_thread`.

**Cost.** A resume across a purge may wait in that line. As with any new prompt, tokenising still comes before the limits on requests and tokens.

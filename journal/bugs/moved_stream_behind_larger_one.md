# A moved stream was cut because a larger one had come first

**Found by** a reading of [the earlier fix](moved_streams_refused_their_pinned_prompt.md) (by a model), and then repeated
on real nodes.

**How it showed.** Three streams shared 1,600 blocks and had four of their own each. They lost their worker, and the only
other had 1,400 blocks free. The first moved there and finished, and the others ended in an error.

**Cause.** An accepted answer may pass the limit if the memory is not yet full. Whichever did so first shut out all the
rest, however little they needed.

**Fix.** The job that may pass the limit is the largest, whenever it came. A full worker reports its longest prompt, and
takes an accepted answer if everything else fits.

**Tests.** `accepted_answers_pass_the_memory_by_one_prompt_in_whatever_order_they_come` in `worker/tests/waits.rs`, and
`test_streams_that_branch_from_one_prompt_all_move_to_a_worker_that_it_overfills` in `tests/routing/test_waits.py`.

**Cost.** The bound is what it was, one prompt past the limit, but a worker comes nearer to it. Streams that do not fit
within that anywhere still end in an error.

**Why that stays.** Every other worker is then past its fast memory by a whole prompt, and takes no new work either. Letting more in would have no bound, since any number of workers can die.
Taking memory from running answers would only cut those in its place.

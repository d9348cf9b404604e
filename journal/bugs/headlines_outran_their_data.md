# The README's headlines outran their data

**Found by** independent runs and a reading of the benchmark pages (by a model).

**How it showed.** The 184 sessions were of the conversations on which the policy was tuned, and others held 150. The 58 ms came from a build with another scheduler.
The 73,000 requests a second were token ids with 16 tokens at once. That load had 4.2% refused on other machines, and chats with 200 paced tokens had 3% refused at 20,000 a second.

**Cause.** The benchmark pages had the first two conditions, and the README's summary left them out.

**Fix.** The README gives each condition beside its figure. Nothing was measured again, and no test applies.

**Cost.** A longer summary in the README, with narrower claims. The fix changed no code.

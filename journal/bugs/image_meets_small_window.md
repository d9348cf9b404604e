# A chat with images got a small engine's 400

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** With windows of 8,192 and 131,072, a quarter of the chats whose images needed 9,000 tokens were refused as too long.

**Cause.** A router counts an image as a short hash.

**Fix.** Each image asks for 16,384 tokens of room, or else the largest window that is up. That guess never moves a session to another version.

**Test.** `test_a_prompt_with_images_goes_to_an_engine_with_room_for_it`.

**Cost.** Small images keep a chat off small engines too.

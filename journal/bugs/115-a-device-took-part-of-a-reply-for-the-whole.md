# 115. A device took part of a reply for the whole

**Showed.** Of 205,000 replies with mutated HTTP/2 frames, 7,261 were returned as other replies, most of them empty. An empty reply to an update is an
acknowledgement. Another 518 crashed the device. No real server has been seen to send any of these.

**Found by.** A developer at work on stalls.

**Cause.** The length in front of a message was never read, and most parts of a message parse. A refusal's reason was assumed to be a known one.

**Fix.** Anything but one whole, uncompressed message is no answer, and so is a refusal with no known reason.

**Test.** `tests/wire/test_bad_replies.py`.

**Cost.** None.

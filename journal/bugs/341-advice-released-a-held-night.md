# 341. Following the advice of `status` released a held night

**Showed.** `status` advised `fleettune release bank` to move one link. That overruled a hold, and three devices fell from 58 of 60 right to 2. Under manual approval, a repeated command did the same.

**Cause.** The bare command had four meanings, and took the first that applied.

**Fix.** Advice gives `--version`. The bare command refuses if it could mean several, and the reply says what it overruled.

**Test.** `test_the_command_that_status_advises_for_a_link_releases_no_held_night`.

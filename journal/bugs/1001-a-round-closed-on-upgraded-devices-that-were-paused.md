# 1001. A round closed on upgraded devices that were paused

**Showed.** Three devices were refused as outdated, upgraded, and started under `--not-now`. `status` still called them outdated, and the round closed without them.

**Found by.** A model testing the fix of bug 952.

**Cause.** Only a call shows that a device was upgraded, and a paused one made none.

**Fix.** That of [bug 818](818-a-device-paused-at-the-opening-is-called-absent.md): a paused device calls once, to say why.

**Test.** `test_a_device_that_is_paused_at_the_opening_is_shown_as_paused`.

**Cost.** None more.

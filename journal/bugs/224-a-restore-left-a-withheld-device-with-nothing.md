# 224. A restore left a withheld device with no adapter, night after night

**Showed.** At the backup a device kept an earlier release, since the present one failed it. It later moved on to another, which the restore withdrew. It then had no adapter,
each release was still compared with the one that it had kept, and `status` said that nothing changes on it.

**Found by.** A tester of the operator's commands.

**Cause.** Only joining again told the ledger of such a loss: see [bug 162](162-a-device-that-lost-what-it-kept-was-offered-nothing.md).

**Fix.** A device says at its check-in which of its clusters it has no adapter of, and is then compared with the base model. While the release still fails it, `status` says that it has none.
A first fix said only whether it had any adapter, and a tester showed that this missed a device of two tasks.

**Test.** `test_so_it_is_if_a_restore_has_left_it_with_none`.

**Cost.** One more field in a check-in, and in a `BacklogReport`. As in bug 162, it is not given the lost weights again, so it has no adapter until a release is shown to suit its work. In the case that showed this none did in two nights, and `status` said so.

# 734. One read-only disk and a kill ended every server of the machine

**Showed.** A store node's disk turned read-only, and its process was killed. `fleettune up` ended with a traceback, and killed the others. It also ended if the blobs' one folder was not yet mounted as it started.

**Found by.** A model testing the store. The promise check found the second case.

**Cause.** The supervisor opened and read each server's log on that server's disk, on its own event loop, and expected no error. A node called a missing folder a mistake in the settings.

**Fix.** A server whose log cannot be opened writes where `up` does. The supervisor touches logs only on threads, for each server apart, so one that hangs delays no other's restart.
A log that lacks a server's last words is reported as that. A node waits until its folder takes writes and the blobs' folder is there, and its health check says which it waits for. Commands pass over a node's folder that cannot be read.

**Tests.** `tests/ops/operator/test_one_bad_disk.py`, and `test_a_servers_last_words_that_a_full_disk_has_lost_are_no_error_of_the_supervisors`. No test hangs a disk.

**Cost.** `up` no longer ends when the blobs' folder is gone for good: it names the folder every 20 s. A disk that already hangs as `up` starts still holds up its checks.

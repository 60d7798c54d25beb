# 214. A device kept its task's old name

**Showed.** After `fleettune name`, `release.json` had the old name until the next release or `fleettune fetch`.

**Found by.** A tester of devices, by reading.

**Cause.** The name came only with the offer of an adapter, and a device asks for one only when the version is new.

**Fix.** `HelloReply` has the names of the released clusters, and the device keeps `release.json` to them.

**Test.** `test_a_device_learns_its_tasks_new_name_without_a_new_release`.

**Cost.** A field in the protocol: about 10 bytes and the name, for each release that a `HelloReply` announces.

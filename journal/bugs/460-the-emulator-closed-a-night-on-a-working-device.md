# 460. The emulator closed a night on a device that was still training

**Showed.** In a calm emulated night, a device with two tasks had 91 of its 158 examples merged. The round closed as "only devices that the emulator had silenced were left".

**Found by.** `test_a_workload_declares_tasks_and_its_devices_have_two_files`, on a busy machine.

**Cause.** The device rehearsed for its first cluster while it waited for company in its second. The emulator took the end of that rehearsal for the end of its night.

**Fix.** The answer to an offer to rehearse no longer marks a device as stopped. Deployments were not affected.

**Test.** `test_only_the_end_of_its_own_work_stops_a_device`, in `tests/lab/emulator/test_faults.py`.

# 155. Run as one script, the tutorial left its devices waiting for ever

**Showed.** They were still calling after the script had ended.

**Found by.** A search of the device and the model's readers.

**Cause.** It stopped the servers before the devices had fetched the release, and a device outwaits any outage.

**Fix.** The tutorial waits for its devices.

**Test.** `tests/ops/operator/test_tutorial.py`.

**Cost.** Up to 20 s.

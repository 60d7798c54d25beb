# 780. `add` confirmed what it could not train

**Found by.** A model testing devices.

**Showed.** `Queue.add` returned 100 for a query's rows, and stored each as its `repr`. At night all were skipped as "erased".

**Cause.** The record was checked as it was given, and written with `default=str`. Only some shapes were read back.

**Fix.** Any mapping, sequence or array is written as JSON's own, and every record is read back and parsed before it is confirmed (`device/examples/adding.py`). Half a surrogate pair, and a trained value whose only text is its `repr`, are refused. A text that an earlier release stored wrongly is skipped with its true cause, and is mended when its batch is added again.

**Test.** `test_a_record_of_any_type_is_trained_as_its_plain_form_is` and the two after it, in `tests/device/test_adding.py`.

**Cost.** Each record is encoded and parsed twice.

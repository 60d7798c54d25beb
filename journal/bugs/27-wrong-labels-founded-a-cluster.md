# 27. Wrong labels founded a cluster and passed the evaluation set

**Showed.** A night of wrong labels in capitals looked like a new form of work. Its cluster was released at once, at 0%, and
`retire` left that adapter on the devices.

**Found by.** The review of `850ef65`.

**Cause.** A cluster of another form was excused from earlier examples, and had no evaluation set.

**Fix.** The excuse is gone. A device leaves out its earlier examples only if tonight's prompts are unlike theirs. Otherwise they
count, and the new cluster takes the evaluation set of the one that served its devices. The devices of a retired cluster go back
to the one that served them.

**Test.** `tests/coordinator/test_witnesses.py`: the set follows its devices, and a retired cluster's devices go back.
`tests/device/test_measuring.py` has the prompts. `test_morning.py` and `test_mishaps.py` run with `discover_tasks` as it ships.

**Cost.** A device with under six held-back examples cannot tell that its prompts are new, so its new task waits for a second
night. A second task with the same prompts as one that has an evaluation set waits until the operator removes the set from it.

An attempt that failed: leaving out what all prompts share, such as a chat template, told more tasks apart. But then a day's serial
numbers were all that was left, and wrong labels were released as a new task. So under a long template a new task may wait a night.

**Holes in that fix.** Each took two devices from 100% to between 0 and 27%, with the shipped settings:

- The wrong labels came with prompts in capitals, in a new template or as JSON. Prompts are now compared in small letters, and by
  the number of pairs that they share, which a template does not lower. No comparison knows every format, so a cluster that fails
  the evaluation set of one that served its devices is not released, whatever its prompts.
- The devices had lost their earlier examples, which looked the same as leaving them out. A device now says that its work is new
  (`is_new_work`), and otherwise two nights must agree.
- The devices had changed task once before, so two clusters had served them, and the new one was compared with the older. The
  ledger now keeps the one that each device `uses`. A retirement sent them back to the older too.
- Newcomers outnumbered them. Half of the old cluster's devices now suffice, if they are two or more.

`tests/coordinator/test_new_clusters.py` and `test_the_same_prompts_in_another_form_are_not_new_work` show them. It costs a field
in `MeasureRequest`, `Measurement`, `Measuring` and `Device`. A really new task on the devices of one that has an evaluation set
waits for `fleettune release` or a name, unless it was declared. Nothing is set aside meanwhile.

**Wholly rewritten prompts.** With no evaluation set, wrong labels whose prompts shared nothing with the earlier ones still reached devices on their first night.
Their devices report just what those of a true new task would, so no rule can have both on that night. Now both wait: the new cluster is released, but a device that had another
adapter [keeps it](92-a-spoilt-night-took-a-device-to-another-task.md) until its second night there. That replaces the cluster's own wait, above, for devices that have
lost their examples or are outnumbered. `test_wrong_labels_whose_prompts_are_wholly_rewritten_reach_no_device_on_their_first_night` shows it.

That first cost every new task a night, which is [a bug of its own](127-a-new-task-came-a-night-late.md). Now only one whose answers are like the old task's waits.

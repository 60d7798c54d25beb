# 2140. A depot's device with no name of its own trained its files again

**How it showed.** A device that joined with a depot's token lost its state folder and both notes of its name. It joined as a new device, and its followed files were trained again. It only warned of this.

**Cause.** Release 0.3.0 guessed such a device's former name from its lines. That guess went with [one folder for each name](../one-name-one-folder.md), and `--name SERIAL`, which replaces it, was not required.

**Fix.** The ledger knows whether the depot has a device that has trained with no serial. Only then can a newcomer with no serial be a wiped one, and only then is it asked. If it has files, it does not join. If not, it joins and notes the doubt, and is refused if it is to follow files or `train` a list.

**First fix, taken out.** Commit e40eac76 refused every depot's device that began to follow files with no `--name`. It was sound, and stopped the first night of each fleet that follows 0.3.0's manual: several bug scripts set their devices up in just that way.

**Test.** `test_a_depots_device_with_no_serial_is_refused_before_it_could_train_its_files_under_a_second_name`.

**Cost.** A new machine needs `--name` to follow files in a depot that has trained without them. A depot's join reads the log's end, and looks through the devices. A wiped machine that is given `--name` for the first time is taken to be new, as the refusal says.

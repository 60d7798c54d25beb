# 2140. A depot's device with no name of its own trained its files again

**How it showed.** A device that joined with a depot's token lost its state folder and both notes of its name. It joined as a new device, and its followed files were trained again. It only warned of this.

**Cause.** Release 0.3.0 guessed such a device's former name from its lines. That guess went with [one folder for each name](../one-name-one-folder.md), and `--name SERIAL`, which replaces it, was not required.

**Fix.** A depot's device with no `--name` is refused when it is first to follow files, or to `train` a list. The command refuses it before it joins, since a token now says whether it is a depot's.
A folder that has followed files goes on, and so does one whose token has its whole name, since neither can have another name. So an upgraded fleet does not stop.

**Turned down.** To refuse only if the folder has files at the first start lets the first join pass with nothing recorded, and the question then comes when nobody knows the answer. To refuse every depot's device would stop those that only have a queue, which a wipe takes with it.

**Test.** `test_a_depots_device_with_no_serial_is_refused_before_it_could_train_its_files_under_a_second_name`.

**Cost.** A script that joins a depot with `--data` needs `--name`. A device that never had one, and is wiped with its notes, needs a token for its whole name. The refusal says so, and `--name` alone would make it a new device.

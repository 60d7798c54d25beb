# 791. `queue train` was undone each night

**Found by.** A model testing devices.

**Showed.** After a lost state folder, lines that `queue train` had released were parked again at each reading, while the data folder had an unreadable file.

**Cause.** The search for older saved lines goes on while files may be missing, and parked its suspects each time. Nothing recorded the user's answer.

**Fix.** The row records it, until another disk has trained under the device's name.

**Test.** `test_queue_train_holds_though_the_data_folder_has_a_file_that_cannot_be_read`.

**Cost.** A column in `examples.db`.

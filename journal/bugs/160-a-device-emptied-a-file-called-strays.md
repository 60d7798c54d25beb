# 160. A device emptied an application's file called `strays`

**Showed.** Given a state folder with such a file, a device began in it, and emptied the file at its first reading.

**Found by.** A tester of the clients.

**Cause.** [Putting strays off](118-a-few-odd-lines-stopped-a-device.md) added a file, and left it out of the names that a device checks before it takes a folder.

**Fix.** It is among them.

**Test.** `tests/device/test_state_folder.py::test_a_folder_with_the_applications_files_under_its_names_is_refused`.

**Cost.** None.

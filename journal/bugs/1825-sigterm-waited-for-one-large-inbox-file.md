# 1825. SIGTERM waited for the whole of one large inbox file

**Found by.** A model testing the fix of bug 1526.

**Showed.** With a file of 600,000 lines, a device ended 41 s after the signal.

**Cause.** It looked at the flag only before each file.

**Fix.** It looks at each line as it reads it. Nothing of a stopped file is added, and the next start takes it whole. A file that has been read to its end is still stored before the device stops.

**Test.** `test_a_stop_in_the_middle_of_a_file_adds_none_of_it_and_the_next_start_adds_it_all`.

**Cost.** A look at the flag for each line.

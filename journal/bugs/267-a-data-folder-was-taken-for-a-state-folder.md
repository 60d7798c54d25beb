# 267. A folder of data was taken for a state folder

**Showed.** The 100 examples of a subfolder with a `keys/certificate.pem` of the application's own were neither trained nor counted by `check`.

**Found by.** A tester of devices.

**Cause.** That common name was the sign of a device's state.

**Fix.** The sign is `keys/devices-ca.pem`, as it is when a device claims its folder.

**Test.** `test_a_folder_with_a_certificate_of_the_applications_own_is_read`.

**Cost.** None.

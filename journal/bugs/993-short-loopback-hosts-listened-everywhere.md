# 993. The hosts `127.1` and `ip6-localhost.` listened on every address

**Found by** a model reading the fix of 946.

**How it showed.** Neither was refused, and neither was taken for loopback.

**Cause.** The resolver takes more spellings of an address than `ipaddress` does.

**Fix.** They are refused, with the usual spelling.

**Test.** `test_no_name_for_loopback_opens_a_server_to_the_network`.

**Cost.** None.

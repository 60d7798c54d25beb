# 946. The host `ip6-localhost` listened on every address

**Found by** a model testing the store's fixes.

**How it showed.** Every port was opened to the network.

**Cause.** Only `localhost` was known as a name for loopback.

**Fix.** The other reserved names listen on loopback, and those for IPv6's are refused. Resolving the name would not do: Debian gives a machine's own name a loopback address.

**Test.** `test_no_name_for_loopback_opens_a_server_to_the_network`.

**Cost.** None.

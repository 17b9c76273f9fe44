# The packages wrote to another cluster whose node shared a name with their own

**Found by** an independent review of the clients, on real processes. It came with the shuffling of a name's addresses.

**How it showed.** A name led to three nodes, and to one of another cluster. 47 and 63 of 400 writes were confirmed in the stranger. With `cluster_id`, calls failed where the stranger should have been passed over.

**Cause.** The survey asked one host of each name, and took that for the name's word.

**Fix.** It asks every host, and refuses if any two are of different clusters. A connection that meets another cluster goes on to the name's next address.

At first one host's greeting still counted for its whole name, so a second review had a stranger believed while the three were paused. As in the Go client, a name is now a cluster's only if half of its hosts are.

**Tests.** `test_a_stranger_among_the_addresses_of_a_name_gets_no_command`, `test_one_host_of_a_name_is_not_believed_for_its_silent_others`, and their like in JavaScript.

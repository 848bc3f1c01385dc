# LEAK-37: the front relayed to any host in the domain

**Found by** a tester (a model), from a limit that this journal admitted.

**How it showed.** A client with no certificate read a page on port 8401 of a machine that was no coordinator.

**Cause.** `deploy/front.conf` made a host of the whole domain out of any first label.

**Fix.** It looks labels up only under `coordinators.example.org`. The front still holds no list.

**Test.** `test_the_front_relays_to_no_machine_but_a_coordinators`, with nginx and dnsmasq on loopback.

**Cost.** Each coordinator needs one more name in DNS.

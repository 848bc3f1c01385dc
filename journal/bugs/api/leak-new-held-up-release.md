# A release that waited at a frozen gateway took back a later Hide

**Found by** the clients tester, a model.

**How it showed.** A release went to a gateway that was frozen for 4 s. She hid the term at another gateway, which confirmed it. After the thaw, drafts in the matter sent the term.

**Cause.** A request was dated when its handler ran.

**Fix.** The kernel receives while the process is frozen or busy, and says how long ago a connection's last bytes came (`TCP_INFO`). A POST is dated by that, less 50 ms of its age for the kernel's ticks (`gateway/arrival.py`). So no request is dated before it came, and a release that follows a Hide holds under any load.

**Test.** `test_a_release_that_waits_at_a_frozen_gateway_takes_back_only_earlier_hides`, which failed without the fix, on a new connection and on a used one.

**Cost.** One look at the socket for each POST. It works only on Linux.

**Left open.** A request whose bytes have not reached the gateway's machine: it waits in a proxy or the network, or the whole machine is frozen. A frozen gateway also keeps a request at its sender if a new HTTPS connection needs its handshake, or if the body is over the socket's buffer of about 64 KB. The gateway then gets the same bytes, at the same time, as from a release that was sent after the Hide. `test_a_release_that_a_proxy_holds_up_spares_a_later_hide` is an expected failure. Having the client date its request was [tried and undone](leak-new-repeated-release.md).

**Considered, and not tried.** Dating every request that comes soon after a standstill of the loop from its start. That would cover the handshake, but on a busy gateway it would also drop a release that did follow its Hide.

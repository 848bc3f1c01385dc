# A second `join` can list a coordinator twice

**Found by.** the operator tester, a model.

**How it showed.** A new kit said `localhost` where `worker.toml` had `127.0.0.1`. The worker dialled both and logged a false `not in use`, but served, with the same text.

**Cause.** `join` keeps every address that the firm listed, and compares them as text.

**Fix.** None in 0.3.0. Since then a coordinator [says who it is](../../one-address.md), and drops a second link quietly.

**Test.** `test_two_spellings_of_one_coordinator_give_one_link_and_no_complaint`.

**Cost.** None.

**Tried and failed.** `join` was made to resolve the addresses, and to keep one of any two that led to the same place. It was run both ways, keeping the kit's and keeping the firm's, with a stand-in for DNS. Each listed the coordinator once. But each dropped the host name in one case, and kept only the number. When the name then moved to another number, the list no longer led to the coordinator, where today's list does. That is worse than a false line in a log, so neither was kept.

Not built: always keeping the name, which fails likewise when the name stops resolving; and asking each address for its certificate's name. A coordinator that is down could not be asked, and dropping its address would be the worse fault.

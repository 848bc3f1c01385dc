# One slow server, or a slow firm?

`test_the_status_names_each_part…` failed once in CI at 8ac20f6d. One of a firm's two servers ran for 20 ms in every 420, and the status named the firm and never that server.

The first guess was that late probes had broken the stand-in of a twin. But the scene, played eight times each on the released code and on the new, ended the same way in all 16: the server was named for under two seconds or not at all,
and the firm from then on. The test had been passing on that moment, which late probes shortened from 1 to 7 looks at the status to 0 to 4.

| Sessions waited for the firm, in the end | Share of their time |
| --- | --- |
| Released code, one server slowed | 56 to 69% |
| With late probes | 66 to 80% |
| The same, with the experiment below | Up to 55%, and sometimes under a third |
| With that experiment: no fault; one server frozen | 15 to 22%; about 45%, at the same output |

That firm has the longest passes of the three, so with one server it is often last, even while nothing is written more slowly. Past a third it was named, and a firm that is named hid its slow servers.

**The rule is now the reverse.** A server that is slow beside a sound twin is named in place of its firm, since that machine is what must be mended. If its twins are slow too, the firm is named. The test is unchanged.

**Done since**, with [holdings](holdings.md). `Slowness` averaged a firm's servers by the sessions that each scores, so a slow server raised its firm's price even where a twin scored all of them too. Counting only the quickest that cover every session cut the waiting, as above.
Its effect on speed was not measured, in this scene or in the main job.

# Looking for the pauses after a server's return

In one check with four servers a firm, 2 of 753 streams paused 2.8 and 3.9 s soon after a server had returned. It was the easiest of the untraced pauses to stage.

Two firms had four servers each, with 20 ms a pass and 60 µs a position, and there were two coordinators. Eighty lanes sent prompts of 30 to 1,600 tokens.
One server of each firm was killed and restarted 20 times, about 21 s apart, on a shared machine.

None of 5,563 streams paused for over 0.6 s, and none queued. So it did not show, and it still has no test. That run had no stalls, long prompts or limit on room.

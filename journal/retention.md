# Retention without a calendar

## The problem

Retention compared two dates: the one that a gateway stamped on a session, and the one that any gateway read
later. A review of the code showed two ways to lose history for good. One gateway whose date is years ahead
erases everything within a minute. One whose date is years behind makes sessions that the others erase at once.

## Options

| Option | Built | Why not, or why |
| --- | --- | --- |
| Ask the database for the date | No | Under SQLite it is the same clock, and under PostgreSQL it is one more that can be wrong |
| Refuse to delete after a jump in the date | No | It cannot tell a jump from a long shutdown, and does nothing about a wrong stamp |
| Note the newest session's number once a day | No | A restore numbers the sessions again, so the notes would point at younger ones |
| Count the minutes served, and stamp sessions with the count | `2e897bd` | No date is involved |

A gateway reads the count, sleeps a minute on its monotonic clock, and raises the count to one more than it read.
The count therefore gains at most a minute in a minute, however many gateways there are, and a frozen gateway's
late write changes nothing. Backups carry it.

The price is that time for which every gateway or the store is down does not count, so deletion is late by that
much. Late can be put right by hand, and early cannot.

"""Which coordinators and servers work together. See journal/cells.md.

    heartbeats: who lives, and whom each has seated -> revision -> the stored table -> every coordinator
                                                                                          |
    a server dials the coordinators of its cells <- `Cell` <- firms/directory.py <--------+

The table is advice about speed. Any coordinator can serve any session with whichever servers it has.
"""

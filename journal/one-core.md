# A gateway of one core in a full venue

**The problem.** In [the full-size run](where-the-time-goes.md), gateways of one core collapsed, though only a third of that core went to their guests and their links.

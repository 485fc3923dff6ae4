# N55. Strangers who pose as listeners keep phones that depend on connections apart

- **Status:** open
- **Test:** expected to fail: `HostileNeighboursTest.norDoSix`
- **Cost:** none
- **Known issue:** A stranger with several Bluetooth radios, or several names, can take all the connections of phones that hear no broadcasts, and relay nothing. Those phones then get no talk for as long as he stays. Nothing is lost, and they catch up within a minute of his leaving. Use the Wi-Fi, or move out of his range.

**How it showed.** Six phones ran the true Bluetooth code and relayed nothing, and eight without extended advertising then came. After 30 minutes the eight still lacked one another's messages. They had them all 18 s after the six had left. One such stranger kept nobody apart.

**Cause.** Presences are not proved. A phone prefers listeners, and once it has its two or three connections to those it dials nobody else.

**Fix.** None. A phone near a listener was made to dial someone by lot every ten minutes. Eight phones then agreed after 29 to 77 minutes, and two after 31 minutes to over four hours, on four seeds each. More names make such a lottery as slow as the stranger likes, so it was not kept.
Left to try: prove a badge in the greeting, and count only proved neighbours; and give up a neighbour that has brought nothing for long.

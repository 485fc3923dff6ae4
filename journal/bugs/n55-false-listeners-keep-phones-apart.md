# N55. Strangers who pose as listeners keep phones that depend on connections apart

- **Status:** partly fixed
- **Found by:** a reviewer, while attacking fixes that others had written
- **Test:** `HostileNeighboursTest.norDoSix`, `norDoTwentyWhereMostPhonesOnlyRead`, `norDoThoseWhoComeBackUnderNewNamesBeforeTheyAreFoundOut`; expected to fail: `norDoSixWhoHoldBadges`
- **Cost:** one question and answer on each connection that has long brought nothing; a phone that is cut off on a very poor channel may take true neighbours for strangers, and then dials by lot for half an hour; no change of format
- **Known issue:** Someone with several Bluetooth radios can take all the connections of phones that hear no broadcasts, and relay nothing. A stranger is found out within minutes, but not one who has a badge, who has a true phone answer for him, or who passes on a message now and then. Those phones then miss talk for as long as he stays. Nothing is lost, and they catch up within a minute of his leaving. Use the Wi-Fi, or move out of his range.

**How it showed.** Six phones ran the true Bluetooth code and relayed nothing, and eight without extended advertising then came. After 30 minutes the eight still lacked one another's messages. They had them all 18 s after the six had left. One such stranger kept nobody apart.

**Cause.** Presences are not proved. A phone prefers listeners, and once it has its two or three connections to those it dials nobody else.

**Fix.** A neighbour that brings nothing is [challenged to prove a badge](k24-gateway-that-passes-nothing-on.md). One that fails is hung up on, and shunned for half an hour.
For as long, the phone challenges every new neighbour at once, dials by lot whatever is advertised, and keeps two connections that it has dialled itself, so that callers cannot satisfy it.

| False listeners | Phones | Messages | Seconds until all agreed, on twelve seeds |
| --- | --- | --- | --- |
| 6 | 8 | 20 | 51 to 99 |
| 6 | 2 | 20 | 39 to 52 |
| 20 | 2 | 1 | 92 to 303 |
| 50 | 8 | 20 | 119 to 378 |

More names still make the lottery slower, since an advertisement has no room for a proof.

**What remains.** Neighbours who hold badges pass the challenge. A phone gives them up when its own message gets no receipt for two minutes, but stops seeking once it has one, so small groups stay apart.
An earlier attempt had every phone near a listener dial someone by lot every ten minutes. Eight phones then agreed after 29 to 77 minutes, and two after 31 minutes to over four hours, so it was not kept.

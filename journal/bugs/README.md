# The bugs

Each row links to the bug's own file, which says how it showed, what caused it and what was done. [The known issues](../../docs/known-issues.md) describe those that are open, with others that have no file yet. A test that is marked † has since been renamed or removed. [What they cost in all](../cost-of-the-fixes.md) is measured apart.

| Number | Bug | Status | Test | Cost of the fix |
| --- | --- | --- | --- | --- |
| [ap1](ap1-back-shows-the-last-users-search.md) | Back showed a browser's next user the last one's search | fixed | `SignOutIT.backShowsTheNextUserNoSearchOfHers` | A reload forgets the words of a search |
| [ap2](ap2-signing-out-leaves-private-text.md) | Signing out left private text in the browser | fixed | `SignOutIT.whatIsUnsentIsLockedAwayUntilHerBadgeIsBack`, `lockers.test.ts` | The app outgrew its 150 kB. It is now compressed with Zopfli, which is one more package for the build |
| [ap3](ap3-another-badge-skips-the-sign-out.md) | Another badge skipped the sign-out | fixed | `SignOutIT.anotherBadgeEndsHerSignIn` | None |
| [ap4](ap4-a-lost-answer-loses-a-report.md) | One lost answer dropped a report's words and evidence | fixed | `ReportsIT.aReportIsWholeThoughItsLastAnswerIsLostAndThePageIsClosed` | None |
| [ap5](ap5-an-erased-name-stays-in-the-app.md) | An erased person's name stayed in the app | fixed | `ErasureIT.anErasedPersonLeavesTheBlockedListASearchAndAPrivateRoom`, and `UpgradedBrowserIT` for a list that has names | With no host in reach, the Blocked list shows badge numbers. An open search starts again when one of its senders leaves the room |
| [ap6](ap6-a-dead-conversation-looks-alive.md) | A direct conversation looked alive after the other had left | fixed | `PrivateTalkIT.onceTheOtherHasLeftTheNotesSayThatNobodyReads` | None |
| [ap8](ap8-a-report-is-known-by-its-name.md) | A new name took a report out of the queue, or put a room into it | fixed | `ReportTest.noRoomBecomesAReportOrCeasesToBeOneByANewName` | A report's room cannot be renamed |
| [ap9](ap9-a-ban-brings-a-deleted-message-back.md) | A deleted message came back on its author's screen | fixed | `absent.test.ts` | None |
| [ap10](ap10-a-notice-names-a-removed-reader.md) | A notice went on saying that someone could read after she was removed | fixed | `PrivateTalkIT.onceTheOtherHasLeftTheNotesSayThatNobodyReads` | None |
| [ap11](ap11-a-taken-report-shows-as-open.md) | In an organiser's new browser a taken report showed as open | fixed | `report.test.ts`: a report is not called open if an organiser's answer cannot be read | None |
| [ap12](ap12-a-corrected-announcement-stands-unmarked.md) | A corrected announcement stayed in the room, unmarked | fixed | `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnAHallsScreen` | None |
| [ap13, ap30](ap13-ap30-small-faults-of-the-app.md) | Small faults of the screens | fixed | `returning.test.ts`, `mentions.test.ts`, `SpeakersIT`, `FilesIT` | None |
| [ap20](ap20-lost-answer-loses-the-file.md) | One lost answer made the app lose a file | fixed | `FileSendingIT.aFileArrivesWhicheverAnswerIsLostAndWhereverThePageIsReloaded`, `files.test.ts` | The file of a discarded message stays in the browser for a day, not a minute |
| [ap21](ap21-cancel-sends-the-file.md) | Cancel still sent the file | fixed | `FileSendingIT.neitherACancelledFileNorTheOneBehindADoubleTapIsSent` | The next file's form comes 0.8 s later |
| [ap22](ap22-a-reload-hides-what-she-read.md) | Messages that she had read vanished after a reload | fixed | `absent.test.ts` | None |
| [ap23](ap23-a-vote-looks-counted.md) | A vote that had not left its gateway looked counted | fixed | `SpeakersIT.aVoteSaysHowFarItHasComeAndAnEditedQuestionSaysSo` † | None |
| [ap24](ap24-a-waiting-vote-shows-nothing.md) | A vote that waited showed nothing, so a second tap took it back | fixed | `SpeakersIT.aVoteSaysHowFarItHasComeAndAnEditedQuestionSaysSo` † | None |
| [ap25](ap25-a-caption-is-no-question.md) | A question in a file's caption was left out | fixed | `SpeakersIT.aFilesCaptionIsAQuestion` | None |
| [ap26](ap26-an-edited-question-is-unmarked.md) | An edited question kept its votes, unmarked | fixed | `SpeakersIT.aVoteSaysHowFarItHasComeAndAnEditedQuestionSaysSo` † | None |
| [ap27](ap27-a-second-device-counts-everything-unread.md) | A second device at another gateway counted everything as unread | fixed | `RoamingIT.aSecondDeviceAtAnotherGatewayKnowsWhatSheHasRead` and `aPageThatStaysOpenHearsWhatSheReadsAtAnotherGateway`; `OwnStateIT` | A user's further browser calls at each host whenever its page is opened |
| [ap28](ap28-search-misses-a-files-name.md) | Search missed the name of a file that had a caption | fixed | `FilterTest.aFileIsFoundByItsUrlAndItsName` | None |
| [ap29](ap29-a-word-after-a-fence-is-dropped.md) | The first word of a block of code was dropped | fixed | `text.test.ts` | None |
| [ap40](ap40-the-end-leaves-a-signed-out-users-texts.md) | The event's end left a signed-out user's texts in the browser | fixed | `SignOutIT.afterTheEndHerBadgeShowsWhatWasUnsentAndEmptiesTheBrowser` | If someone else hears of the end in that browser first, her unsent messages are deleted unseen |
| [ap50](ap50-unban-publishes-abuse.md) | An unban published what was written during the ban | fixed | `KeepTest.anUnbanDoesNotPublishWhatWasWrittenDuringTheBan` | What someone wrote in good faith, in a hall that had not heard of a mistaken ban, needs a moderator to restore it by its id |
| [ap51](ap51-the-projector-hides-the-alarm.md) | The projector hid an urgent announcement | fixed | `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnAHallsScreen` | None |
| [ap52](ap52-the-status-page-misses-a-dead-home.md) | The status page missed a dead home server | fixed | `MonitoringIT.aHomeServerThatDiesIsNamedByTheOther` | None |
| [ap53](ap53-two-desks-replace-one-badge.md) | Two desks replaced one badge with no warning | fixed | `TwoDesksTest.aBadgeThatOneDeskHasReplacedIsRetiredAtTheOtherAndNotReplacedAgain`, `ofTwoReplacementsThatWereMadeApartOneIsListedToBeRetired` | That of tc4 |
| [ap54](ap54-two-corrections-contradict-each-other.md) | Two corrections of one announcement left two banners | fixed | `UrgentIT.twoCorrectionsLeaveOneBannerAlsoOnAHallsScreen` | None |
| [ap56](ap56-a-desk-issues-a-second-badge.md) | A desk dropped a new badge's only copy, or issued a second | fixed | `DeskIT.noReloadNorLostAnswerNorListedNameMakesASecondBadge` | The tab's session storage holds a new badge until Done, and the desk's memory the last 16 |
| [ap57](ap57-the-status-page-miscounts.md) | The status page miscounted after a replacement and a restart | fixed | `MonitoringIT.theFiguresLeaveOutARevokedBadgeAndOutlastARestart` | A server writes one note a minute, and after a start reads up to 2,048 earlier events at each reading |
| [ap58](ap58-small-faults-of-the-desk-and-the-app.md) | Seven small faults of the desk and the app | fixed | `DeskIT.noReloadNorLostAnswerNorListedNameMakesASecondBadge`, `aVolunteerWithNoNetworkFindsPeopleAndPrintsBadgesThatWorkAnywhere`; `ReplacementBadgeTest.aTalkThatMovesLeavesTheTopicThatTheAppGaveItsRoom`; `UrgentIT.aLongOneAmongThreeHasAShadowWhereItIsCutOff`, `RoomsIT`, `RestoreIT` | None |
| [cl2](cl2-a-copied-badge-reads-past-talk.md) | A copied badge read past private talk, unannounced | fixed | `SignInKeysTest.afterAStartHerTokenAndPasswordReadOnAndACopyThatComesFirstReadsNothing`, `SignInFaultsTest` | Each sign-in with a badge is an enrolment, of which an attendee's allowance has about 160. A client that signs in again with the badge, and not with its password, no longer reads the past |
| [cl3](cl3-a-browsers-token-finds-sealed-text.md) | A browser's token alone found out sealed text | fixed | `SignInKeysTest.aBrowsersTokenFindsNoSealedTextBySearch`, `aBrowsersTokenFindsNoSealedTextByAPushRule` | A sealed room's unread count is made anew when another sign-in of the same user asks for it |
| [cn1](cn1-a-bot-misses-talk-after-its-join.md) | A bot missed talk right after its join | fixed | `BotTest.hearsAllThatFollowsItsJoin` | None |
| [cn2](cn2-a-resumed-stream-skips-a-late-key.md) | A resumed stream skipped a key that came late | fixed | `SealedRoomsTest.aStreamThatResumesAfterARestartIsToldOfALateKey` | A room with a grant among the missed events is read again |
| [CN3 (FI2)](cn3-invitation-notifies-nobody.md) | An invitation, a first direct message and a new report notified nobody | fixed | `NotifierTest.anInvitationIsPushed`, `WebPushIT`, `MessageNoticesTest` | None |
| [CN4](cn4-attendee-cancels-an-urgent-push.md) | Any attendee could cancel an urgent announcement's waiting push | fixed | `NotifierTest.anAttendeesPinCancelsNoAlarm` | Each attempt asks the node's thread for its words |
| [cn5](cn5-contains-url-answers-wrongly.md) | The `contains_url` filter answered wrongly | fixed | `FilterTest.aFileIsFoundByItsUrlAndItsName` | None |
| [cn6](cn6-home-server-sits-on-an-enrolment.md) | A home server did not pass on an enrolment or a revocation until its next digest | fixed | `HomeRelayTest` | Each enrolment is pushed on the streams that take other rooms' talk, which fetched it after a digest before |
| [cn7](cn7-a-new-store-loses-hosted-keys.md) | A host's new store made its stock clients' private talk unreadable for good | fixed | `RestoredDevicesIT`, `SignInKeysTest.aGuestReadsOnAfterHerHostHasLostItsStoreWithNoBackup` † | A restore leaves one more file, `restored-devices`, until the node has taken it in. A server keeps one more, `hosted-devices`, and a hosted login or logout waits for it to be synced. That file and `keys/` together open what `store/` and `keys/` do |
| [CN8 (FI1)](cn8-fi1-ended-alarm-is-pushed.md) | After a restore or an outage, an alarm that had ended was pushed | fixed | `NotifierTest.anAlarmThatComesLateWithItsEndIsNotPushed`, `norIsOneWhoseEndCameFirst`, `LateNewsTest` | What reaches the home server over 5 s late is pushed 2 s later at least. While the server is catching up, it waits for up to five times its lateness, and ten minutes at most |
| [CN9 (FI3, ST5)](cn9-silent-push-service-holds-up-all.md) | One silent push service held up all the others | fixed | `NotifierTest.aSilentServiceHoldsUpNoOther` | Up to 256 threads for each service while it is busy, where there were 128 in all |
| [cn10](cn10-a-bot-never-hears-what-had-a-late-key.md) | A bot never heard private messages whose key came late | fixed | `SealedRoomsTest.aStockClientHearsEveryTextWhoseKeyCameLateAndNoStandIn` | After a grant, each stock client's syncs search the room, a page at a time |
| [CN11 (FI6)](cn11-mention-by-name-is-not-pushed.md) | A mention by name was not pushed | fixed | `NotifierTest.anAlarmThatComesLateWithItsEndIsNotPushed`, whose mentions are by name | A message that lists nobody and has an `@` is read once for each subscribed member |
| [cn12](cn12-hydrogen-waits-for-a-key-that-has-come.md) | Hydrogen showed "Waiting for the key" after the key had come | fixed | `SealedRoomsTest.aStockClientHearsEveryTextWhoseKeyCameLateAndNoStandIn` | Until the key comes, a stock client's syncs do not show that there is a message. `messages` still does |
| [cn13](cn13-full-state-is-dropped.md) | A restarted bot was given no rooms | fixed | `BotTest.getsTheFullStateThoughAReadingIsDue` | None |
| [cn14](cn14-a-returning-member-gets-no-key.md) | A member who was invited back got no key on her new device | fixed | `LateKeysTest.aMemberWhoIsInvitedBackGetsTheNewKeyOnANewDeviceAndNoOldOne` | One more grant in that case |
| [cn15](cn15-a-bot-misses-late-talk-across-a-kick.md) | A bot never heard a late message that came while it was out of the room | fixed | `BotTest.hearsALateMessageThatCameWhileItWasOut` | None |
| [co1](co1-sanction-never-binds.md) | A revocation or an erasure never bound on a phone that lacked one of its subject's rooms | fixed | `PartialPhoneTest.anErasureBindsOnAPhoneThatLacksItsSubjectsOtherRooms`, `aPhoneThatCouldNotGetASanctionsPastAsksAgainAfterARestart` | Every phone fetches and keeps a revoked badge's acts in all rooms, with what they need, as a phone that had been offline always did |
| [co3](co3-restored-server-never-gets-rooms-back.md) | A restored home server never got back the rooms that only phones held | fixed | `PartialPhoneTest.aRestoredServerGetsBackARoomThatOnlyAPhoneHolds`, `aRestoredServerGetsBackARoomThatThePhonesUserHasLeft` | A new form of answer, which older phones take for silence. A sweep that has offered something is followed by another after 8 s |
| [co4](co4-left-room-is-stale-in-silence.md) | A room that was left long ago was stale in silence, and could not be followed | fixed | `PartialPhoneTest.aRoomThatWasLeftLongAgoIsNoLongerKeptUnlessItIsFollowed` | None |
| [co5](co5-new-phone-stays-catching-up.md) | A new phone fetched a room that it was not in, an event at a time, and said "catching up" for minutes | partly fixed: the phone still says that it is catching up for about a minute | `DepositsTest.aCustodianAsksOnceIsNotBehindMeanwhileAndAnswersOnlyWhenItHasAll`, `StrangersReceiptsTest` | As [dg2](dg2-receipt-copies-the-room.md) |
| [co6](co6-a-late-phones-report-cannot-be-read.md) | A late phone's report could not be read once that phone was off | fixed | `LateKeysTest.aWriterGivesAnInviteeTheKeyOnHearingOfHerDeviceAndMayThenBeLost` | A grant to an invitee who may never join |
| [co7](co7-directory-does-not-wait.md) | `publicRooms` on a phone never waited for other nodes | fixed | `DirectoryWaitTest` | A stock client waits for as long as the search takes, up to 15 s |
| [co8](co8-closed-room-stays-listed.md) | An online phone went on listing a room that had been made private | fixed | `PartialPhoneTest.aRoomThatAServerNoLongerListsLeavesThePhonesDirectory` | A public room that the answering server has yet to get is left out of a stranger's list until the next search, a minute later |
| [co9](co9-look-alike-has-no-number.md) | On a phone, someone who took another's name got no badge number | fixed | `PartialPhoneTest.aLatePhoneKnowsTheOrganisers`, `andWhoElseBearsTheNameOfSomeoneInItsRooms`, `evenIfItWasOffWhenAnOutsiderTookThatName` | Every phone fetches each organiser's enrolments, about 250 bytes each, and the name of one namesake for each person of its rooms who has any |
| [co10](co10-unfetched-room-passes-for-whole.md) | A room that was joined offline passed for an empty one | fixed | `PartialPhoneTest.aRoomThatIsJoinedOfflinePassesForWholeOnlyOnceItHasBeenFetched` | Two new notes in a phone's store, and one more commit for each room that a partial phone joins |
| [D1](d1-reply-to-an-enrolment.md) | One reply stopped the node on every Android phone in the room | fixed | `MessageNoticesTest.tellsOfAMentionThatRepliesToAnOverdrawnBadgesEnrolment`, `ReadersTest` | None measured |
| [D2](d2-phone-sleeps-before-it-notifies.md) | A pocketed phone falls asleep before it shows a notification | fixed | `PocketNoticeTest` | The processor stays awake for 2.6 s for each batch of notifications, where it was 0.6 s |
| [D3](d3-failure-in-a-pocket-lasts.md) | In a pocket, a node or a radio that fails once stays off | fixed | `PocketRestartTest`, `PocketRecoveryTest` | The processor stays awake for up to three tries after a failure, about 50 s in all |
| [D4](d4-clock-leaps-after-a-start.md) | On a real phone the node's clock leaps just after its start | fixed | `SleptBeforeStartTest` | None measured |
| [D5](d5-blocked-user-notifies.md) | A blocked user's words still pop up on the phone | fixed | `MessageNoticesTest.tellsOfNothingThatABlockedUserSays` | None measured |
| [D6](d6-remade-interface-is-never-followed.md) | After its Wi-Fi interface is made anew, a node never follows the network again | fixed | `LocalNetworkIT.aNodeListensAgainAfterItsInterfaceIsMadeAnewWhileItSleeps` | Multicast that arrives in the instant of a change of interfaces is lost, and repaired like any loss |
| [dg1](dg1-query-never-turns-down.md) | With no server, a query never turned down to a member in the same branch | fixed | `StrangersBetweenTest.twoMembersOfOneBranchFindEachOtherWithNoServer` | Where upstream has no keeper, each relay on the way may ask one more child. Relayed answers in `small-rooms` rose by up to a tenth while its gateway was down, and by 70% in the minute in which names are compared |
| [dg2](dg2-receipt-copies-the-room.md) | To give one receipt, a stranger copied the room's past, and that jammed the floor | fixed | `StrangersReceiptsTest`, `DepositsTest`, `PledgesTest.aDepositStaysWithoutItsPastUntilAServerHasSignedForIt` | Three new items, which earlier versions skip. A stranger's receipt takes up to two more round trips, and a commit. It no longer covers a past that a server has, so a member whom the stranger meets away from all servers shows the message only once she has that past |
| [dg3](dg3-nobody-tells-the-phone-behind.md) | A phone behind a relay was not told that the relay had been cut off | fixed | `StrangersBetweenTest.aPhoneTwoStrangersAwayFromALineLearnsThatItWasDown`, `PartialPhoneTest.aPhoneThatOnlyListensLearnsThatItsRelayWasCutOff` | An alert of about ten bytes to each child, at most every 20 s. Alerted phones sweep as often as under talk |
| [dg4](dg4-relay-gives-the-wrong-twin.md) | A relay kept giving the wrong one of two events that share a hint | fixed | `WrongTwinTest` | An event that a relay gave from its store, and that was lost until the next sweep, is fetched from the keeper once more |
| [FI4 and FI5](fi4-fi5-dead-or-throttled-push-service.md) | A dead connection stopped a push service, and a throttled push was dropped | fixed | `NotifierTest.aThrottledPushIsTriedAgainInItsLatestWords`. The dead HTTP/2 connection was checked only with the outside test, which needs a firewall | None |
| [FI7](fi7-old-wording-on-the-lock-screen.md) | An urgent announcement's old words could stay on the lock screen | fixed | `NotifierTest.aCorrectionIsPushedAndSoIsItsDeletion` | None |
| [FI8](fi8-archive-miscounts-a-poll.md) | The archive gave a poll to the loser | fixed | `ExportTest.eachPersonsLastVoteCounts` | The shape of a poll is now known to Java as well as to the app |
| [FI9](fi9-archive-loses-a-files-name.md) | The archive lost the name of a file with a caption | fixed | `ExportTest.theArchiveKeepsAFilesNameAsText` | None |
| [fi10](fi10-odd-times-in-a-programme.md) | Three odd times in a programme were misread | fixed | `ProgrammeTest.anExhibitionOfTenDaysIsNotTakenForTenHours`, and the two tests after it | None |
| [fi11](fi11-picture-loses-its-type.md) | A stock client's picture lost its type, and a download its name | fixed | `FileServingIT.aPictureKeepsItsKindAndItsNameAndIsNotServedOnceItIsDeleted` | None measured |
| [fi12](fi12-app-takes-every-image-for-a-photo.md) | The app took every `image/*` for a photo | fixed | `FileSendingIT.aPictureOfTooManyPixelsCanOnlyBeSavedAndOddFilesGoWhole` | A panorama or a long screenshot has more bytes |
| [fi13](fi13-android-drops-an-urgent-notification.md) | Android could drop an urgent announcement once many notifications waited | fixed | `PocketNoticeTest.usualNotificationsMakeRoomForUrgentOnes` | Only 20 notifications wait |
| [H1](h1-ban-after-a-move.md) | A ban just after a move withdrew messages that its dialog promised to keep | fixed | `MovingIT.aBanWaitsForTheMessagesThatTheModeratorHasSeen`, `BrowserKeyTest.aHostThatLacksWhatTheUserHasSeenNeitherCutsNorRefusesForGood` | The client API gains `chat.harbor.seen`; at a host that lacks those messages the moderator must wait, or choose to withdraw them |
| [H2 (R2, N3)](h2-r2-n3-levels-replace-each-other.md) | A change of levels undid the changes that its author had not seen, so `venue make` lifted bans | fixed | `ConcurrentLevelsTest`, `ModerationTest.aChangeOfLevelsThatArrivesLateIsAddedToThoseThatAClientHas`, and `Promises.isNotUndoneByOtherChanges` in `ConvergenceTest` | A change of protocol and format: a `SET_POWER` carries a second table (12 bytes, and 2 to 5 for each listed user), and after concurrent changes another event names a few more ids. Old events decode as before |
| [H3](h3-page-stays-at-a-full-gateway.md) | Readers stayed at a gateway whose disk was full | fixed | `HostApiTest`, `roaming.test.ts`: "a page that only reads leaves a gateway that is …" | The client API gains `fitness`; a hidden page probes every 30 s, and a page at an offline host asks each other host every 15 to 30 s |
| [H4](h4-page-stays-at-a-cut-off-gateway.md) | A page stayed at a gateway that was cut off, beside one that was not | fixed | `MovingIT.aPageLeavesAGatewayThatIsCutOffForOneThatIsNot`, `HostApiTest`, `roaming.test.ts`: "a page that only reads leaves a gateway that is …" | The client API gains `fitness`; a hidden page probes every 30 s, and a page at an offline host asks each other host every 15 to 30 s |
| [H5](h5-hung-gateway-holds-its-pages.md) | A gateway whose disk hung held its pages | fixed | `HostApiTest`, `roaming.test.ts`: "a page that only reads leaves a gateway that is …" | The client API gains `fitness`; a hidden page probes every 30 s, and a page at an offline host asks each other host every 15 to 30 s |
| [H6](h6-app-from-home.md) | An app that was first opened from home could not call the other gateways | fixed | `worker.test.ts`: "each start has the worker fetched anew" | The service worker is installed anew at each start, and a page under HTTPS calls each host once on reaching a gateway |
| [H7](h7-one-name-signs-stock-clients-out.md) | Under one name for the gateways, a stock client's password and token fail half the time | fixed | `StockPasswordIT.theSettingsShowAnAddressThatLeadsToOneHostOnly` | None measured |
| [H8](h8-https-handshakes.md) | A stranger's TLS handshakes on the HTTPS port froze the home server's links | fixed | `HttpsTest.aHandshakeIsNotWorkedOutOnTheThreadThatServesConnections`, `StrangersQueueTest` | HTTPS no longer allows P-521 or finite-field groups |
| [H9](h9-bot-misses-a-late-message.md) | A bot misses a late message for good across a restart | fixed | `StockGapTest.aBotHearsEveryLateMessageAfterARestartHoweverManyAndHoweverFarBack`, `StockGapTest.aBotHearsWhatReachedANewDiskBeforeItsOwnJoinDid`, and with the real clients `StockClientStoriesIT.isGivenWhatCameLateInARestartThoughItIsFarBackAndAnOwnMessageIsMarked` | A new store schema with one more column and index, so each commit writes at least one more page. A stock client that was long away is given all that it missed, not just the end, and after a lost disk whole rooms again |
| [H10](h10-bad-script-outlives-its-server.md) | A script from a stolen server stayed in the browser after the server was gone | fixed | `worker.test.ts`, `SiteTest.aServiceWorkerFromAnyAddressIsRenewedWithTheTrueOne` | Under HTTPS the app opens 2 s later when its host is silent |
| [H11](h11-wrong-clock-pins-notifications.md) | A clock that was ahead pinned the choice of notifications | fixed | `session.test.ts`: "a choice of notifications is later than the last" | None measured |
| [K1 (R5, R6)](k1-r5-r6-overdraft-erases-what-others-rely-on.md) | A badge could erase other people's messages, and undo its own bans, by overdrawing its allowance | fixed | `RetentionTest` in `room` and in `node`, `LateFloodTest`, `OverdraftTest`, `AllowanceTest.anOverdrawnBadgeLosesAllThatNobodyRetainsButAReplyStays`, `OldHistoryContract` | A hostile badge can add three allowances to a disk, not one, and a staff badge more; ten hostile badges took 103 MiB of heap, where they took 56; schema 7 adds a row for each event that cites another badge; the rules of placing change, so nodes must be upgraded together |
| [K2 (R8)](k2-r8-reply-before-its-target.md) | Any member could put a reply before the message that it answers | fixed | `AnswersTest`, and `Promises.followsWhatItAnswers` in `ConvergenceTest` | A change of protocol: such events are rejected, and a message in a thread waits for the thread's root. No event's bytes change |
| [K3](k3-scenarios-left-out-of-ci.md) | CI left out nine of the 34 scenarios | partly fixed | `SummitRadiosIT.aRealPhonesRadioKeepsItsPromises`, `connectionsAloneLoseNothingAndKeepTheOrder`, `AcceptanceTest`; expected to fail: `SummitRadiosIT.connectionsAloneKeepTheirPromises`. They run with `scripts/test --large`, and not in CI | `AcceptanceTest` takes about three times as long. The two Summits take 65 minutes of processor time and 16 GB |
| [K4 (Y8)](k4-y8-pocket-without-connections.md) | A phone in a pocket that had no connections did not catch up, and did not pass events on | fixed | `PocketsWithoutConnectionsTest`, `SleeperTest`, `ExtrasTest.venuesWithOneExtraKeepEveryPromise` | A new item on the wire (extension kind 4); what is meant for such a phone takes ten times the air, up to 80% of the sender's pace; a stranger can claim that too, until a reserve is spent |
| [K5 (P3, R6)](k5-p3-r6-venue-ban-erases-bystanders.md) | A ban from the venue erased other people's messages | fixed | `VenueBanTest.whatOthersSaidInHisRoomStays`, `VenueBanTest.theTalkOfThoseWhomHeInvitedStays`, `LateFloodTest` | A ban from the venue now has a cut, of 20 bytes for each tip, and is refused for a while after a lost disk, as other bans are; nodes must be upgraded together to agree |
| [K6](k6-refusals-without-end.md) | A node that had lost its disk could refuse all writes for as long as it was alone | fixed | `BoundedWaitTest`, above all `underRandomFaultsNoRunRefusesForLongerThanTheBoundAndNobodysOrderBreaks` | A device whose own events are not back within the bound now forks its chain, which changes no order; a wiped moderator who is alone for 15 minutes can ban, and so withdraw what she had seen |
| [K7 (P6)](k7-p6-order-after-a-lost-disk.md) | After an old or empty disk, a node put its new messages before its earlier ones | fixed | `WrongClocksTest.aPhoneRestoredAloneFromBeforeTheRoomsClockJumpedKeepsItsOrder`, `aWipedPhoneDoesNotAddASlowClocksErrorToTheRoomsClock`, `aWholeDeviceFromABackupWaitsAMinuteForSomebodyToTellItWhatItMissed` | A new file, `keys/order`, and one more sync for a commit that signs, at most once a second for each room; a node from `harbor restore` that is alone refuses messages for a minute |
| [K8](k8-neighbours-are-forgotten.md) | Without multicast, a phone that steps out while the gateway is down never finds its neighbours again | fixed | `NeighbourhoodTest.aPhoneThatStepsOutWhileTheGatewayIsDownFindsItsNeighboursAgain` and the three after it; `FuzzTest.whatOnceFailed` (`garbage-stalls-a-refusal`) | Protocol: two new packets, `PROBE` and `HERE`; while no gateway serves and no multicast is heard, a node sends about 8 bytes a second, and slowly scans the subnet that holds its gateway's address |
| [K9](k9-fuzzer-extras.md) | The fuzzer's extras were in no test, and four known seeds failed with them | partly fixed | `ExtrasTest`, `RecoveryTest.aModeratorWhoRestartedBansWithinTheBoundThoughOlderEventsKeepComing`, `StoreAgeTest`, `LosslessConnectionTest`, `StrainedConnectionsTest.pocketedPhonesGetABacklogWithinTenMinutesOnAThinLossyChannel`, `ExtrasTest.aFloorWithWalkersAndPocketsFallsQuiet`; expected to fail: `ExtrasTest.aCrowdOnAThinChannelGetsALargeBacklogWithinTenMinutes` | One unsynced write to `keys/order` for each commit that stores an event. An event that a busy peer had no room for is sent to it again after up to a minute, where it was 10 s |
| [K10](k10-false-time-stamps.md) | A stranger's false time stamps could slow all of a radio's connections to a crawl | fixed | `FalseStampsTest`, `FlowControlTest.peersThatFeignAQueueSlowOnlyThemselves` | See [one queue](../one-queue.md) |
| [K10](k10-forged-beacons.md) | A stranger's trickle of forged frames could keep two groups of phones apart, or unseat a hub | fixed | `BlockadeTest`, `ForgedBeaconTest.soItDoesThoughAStrangerSaysInTheLeafsNameThatTheyAreOne`, `HubRecordTest.aForgedCountThatCreepsAheadDoesNotMakeAHubSeemBadlyHeard` | Up to five more beacons from a leaf through which old events have reached its hub, and a digest in the rare beacons of leaves that hear another hub's leaves; no change of format |
| [K10](k10-other-admitted-limits.md) | The documents admitted faults that the code did not mend | fixed | those of the entries below | See the entries below |
| [K10](k10-stolen-token-outlasts-a-logout.md) | A hosted device's stolen token outlasted a logout | fixed | `HostingTest.aLogoutEndsThePasswordThatItsTokenDrewAndTheSessionsOfThatPassword`, `HostingTest.aStockClientsTokenDrawsNoPasswordAndItsLogoutEndsNothingElse` | Signing out of an app whose key the host keeps also signs out the stock clients whose password it drew; the notes of sessions and passwords gain a field |
| [K10](k10-stores-and-leases.md) | A stuck holder kept the lease, a damaged store kept its unsent messages, a room could be half made, and damage to the log's end could go unnoticed | fixed | `LeaseTest.aHolderWhoseNodeIsStuckHandsTheLeaseOn`, `SalvageTest`, `BackupIT.messagesThatNeverLeftADamagedStoreAreGotOutOfIt`, `RoomsTest.norIsOneWhoseDiskFillsUpAsItIsMade`, `CommitMarkerTest.theWitnessOfACommitIsOnTheDiskBeforeTheCommitIsConfirmed`, `RoomsTest.norIsOneAmongWhoseEventsTheAllowanceEnds`, `BrowserKeyTest.aRoomWhoseMakingIsInterruptedIsNotLeftWithoutItsName`, `aRoomThatTheAllowanceHasNoRoomForIsNotMadeInPart`, `roaming.test.ts`: "a room whose host fails before its name is signed…" | Each commit to SQLite takes two syncs instead of one; a home server whose thread is busy with one thing for 30 s steps down |
| [K11](k11-tests-pass-by-their-seed.md) | Some simulated tests passed on their own seed and failed on others | fixed | `WalkingTest.soItDoesOnOtherSeeds`, `HallsTest.soItIsOnOtherSeeds`, `StrangerTest.theLastEventsAreSmearedWhateverTheSeed`, `HubRecordTest.aHubThatHasBeenAwayIsClearAsSoonAsItIsBack`, `WalkingTest.soItDoesWhereBothRoomsBeginWithOneHubInTheDoorway` | In a crowd of up to 45, a room that is served from a doorway elects a hub of its own; no change of format |
| [K12](k12-membership-promise-was-widened.md) | The model's promise that an accepted act is a member's had been widened to pass a story | fixed | `Promises.isByAMember` in `ConvergenceTest` | None measured |
| [K12](k12-tests-were-loosened.md) | Several tests had been loosened, and one of them hid that a narrow channel misses the 10 s promise | fixed | `CrowdTest`, `BasinTest.aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass`, `FuzzTest.whatOnceFailed`, `BasinTest.nineInTenOfEveryRoomsMessagesComeInTimeWhateverTheSeed` † | None measured |
| [K13](k13-tests-on-the-wall-clock.md) | Some tests depended on the wall clock or on chance, and could fail a sound build | partly fixed | `OtherHubTest`, `MirrorTest`, `ProcessesIT`; none that is expected to fail, since what is left fails only now and then | None measured |
| [K14](k14-false-statements.md) | The documents made statements that were false or out of date | fixed | none; the documents were read against the code and this journal | None measured |
| [K20](k20-runs-of-losses-cost-air.md) | Where frames are lost in runs, traffic exceeds three times the message bytes | **open** | expected to fail: `HarshLinksTest.aHundredPhonesKeepWithinThreeTimesTheTalkIfFramesAreLostInRunsOfEight` | None, since nothing was changed |
| [K21](k21-long-rows-miss-ten-seconds.md) | Across six or more Bluetooth cells in a row, talk misses its 10 s | **open** | expected to fail: `HarshLinksTest.talkCrossesEightCellsInTime`, and `talkCrossesTenCellsInTime`, for which no fix exists | None, since the fix was undone |
| [K22](k22-unread-streams-fill-the-heap.md) | Streams that were not read could fill the home server's heap | fixed | `HomeListenerTest.shortFramesThatAPeerDoesNotReadTakeNoMoreMemoryThanLongOnes`, `HomeListenerTest.peersThatDoNotReadAreBoundedInSumAndOneThatReadsIsKept` | One more copy of each TLS record that is sent; while the bound is reached, an honest stream that has most unsent is closed too, and is dialled again |
| [K23](k23-marks-beyond-256-events.md) | A stock client's marks were wrong beyond its user's last 256 events | fixed | `StockGapTest.everyMarkComesOffInAGapHoweverMuchItsAuthorHasSaidSince`, `StockGapTest.aNewLoginIsGivenTheMarkOfEveryMessageThatHasNotLeft` | After a gap, a client that may hold a mark in a room where its user has over 256 events takes one more sync for each 1,000 events there, and gets a redaction for each of the user's messages |
| [K24](k24-gateway-that-passes-nothing-on.md) | Phones on guest Wi-Fi do not route around a gateway that sends frames and passes nothing on | **partly fixed** | `FailingNeighbourTest.phonesOnGuestWifiTalkPastAGatewayThatSendsFramesAndNoEvents`, `BadgeCheckTest`, `NeighbourhoodTest.aGatewayThatHasFailedAChallengeIsNotReliedOnAfterARestartUntilItPassesOne`; expected to fail: `BadgeCheckTest.aPhoneThatOnlyReadsLooksBeyondAPeerThatPassesAndBringsNothingForAnHour` | In a silent venue, a question and an answer between each phone and each of its Wi-Fi peers every three minutes; on a channel that loses six tries in a row, a true gateway is taken for false for a minute; no change of format |
| [K25](k25-unseen-invitation-falls-with-a-venue-ban.md) | A ban from the venue withdraws the talk of a guest whose invitation the organiser had not seen | fixed | `KeepTest.aGuestsTalkOutlastsTheBanOfWhoeverInvitedHer` | None |
| [K26](k26-chain-comes-back-too-late.md) | A restored host forks a guest's chain that takes over 150 s to come back | partly fixed | `CutGuardTest.aGuestOfARestoredGatewayWaitsForHerOwnChainHoweverLongAndNobodyElseDoes`; with phones alone, the limit: `HostedTest.aChainThatTakesLongerThanTheBoundToComeBackIsForked` | Such a guest can be refused for longer than 150 s, and each other waits for one poll in each room |
| [K27](k27-new-phone-posts-late.md) | Now and then a new phone takes over 20 s to post | **partly fixed** | `NewcomerTest.ninetyNineOfAHundredHaveThreeSecondsToSpare`, `everyNewcomerHasPostedWithinTwentySeconds`; expected to fail: `everyNewcomerHasPostedInTimeThoughFramesAreLostInRunsOfEight` | For its first 20 s, a new phone that is thousands of events behind sends every frame twice, on a lossy Bluetooth link with up to four neighbours |
| [K28](k28-access-point-races-with-the-radios.md) | `GuestWifiIT` failed now and then, because its access point did not start | fixed | `GuestWifiIT`; no test forces the race | None |
| [K29](k29-closing-wake-locks-can-deadlock.md) | `TwoPhonesTest` could hang for ever as a phone stopped | fixed | `WakeLocksTest.closingKeepsNoRadioWaitingWhileItCallsTheContext` | None |
| [K30](k30-moving-test-races-two-messages.md) | `MovingIT` could fail by a race between two of its messages | fixed | `MovingIT.aBanWaitsForTheMessagesThatTheModeratorHasSeen` | None |
| [KB2](kb2-revoke-trusts-a-phone.md) | `venue revoke --history` trusted a phone that held only its own rooms | fixed | `VenueCommandTest.norByAPhone` | A venue with no server needs `--force` |
| [KB3](kb3-named-event-is-forgotten.md) | A phone forgot an event that had been named to it, and said that it lacked nothing | fixed | `UnmetWantsTest` | A neighbour who names events and never gives them keeps a phone saying that it is catching up, and sweeping once a minute |
| [KB4](kb4-ban-withdraws-what-its-node-lacked.md) | A ban withdrew all of its subject's talk that the banning node lacked | fixed for what a server had | `KeepTest.whatAGatewayHadBeforeTheActStaysAndWhatCameAfterwardsDoesNot`, `aServersKeepOverrulesTheBanThatItListsUnlessItIsAPardon`, `CutGuardTest.acrossRandomSplitsABanKeepsWhatAServerHadBeforeItAndNothingLater` | Version 4 of the rules. Abuse that the moderator never saw comes back, and must be deleted. A stolen gateway can give a banned user a voice until it is revoked. After a split, the talk can be hidden for a minute before it is restored |
| [KB5](kb5-two-bans-fall-and-talk-stays-withdrawn.md) | Two bans that undo each other leave talk withdrawn | fixed | `HonestHistoriesTest.whatTwoBansThatStrikeEachOthersGroundsLeaveRejectedCanStillBeRead` | A server also searches a room after a moderator's act that loses |
| [KB6](kb6-invitation-beyond-restoring.md) | Someone who may change levels can invite a guest so that his talk cannot be restored | fixed | `KeepTest.soItDoesIfTheInvitationCitesLevelsThatHaveLost` | 20 bytes for each `KEEP`. A server announces version 4 of the rules with the first talk that it restores |
| [KB7](kb7-stranger-brings-no-answers-in.md) | A stranger who walked to a cut-off group did not bring its talk in | partly fixed | `FerryTest.aGroupWithAWifiOfItsOwnIsServedToo`; expected to fail: `FerryTest.aStrangerBringsTheTalkInOnHerFirstVisit` | A walker fetches the recent talk of the rooms that a group wants, up to 1,000 events of each. Each end serves four walkers at a time |
| [KB8](kb8-fuzzing-with-eviction.md) | With room for 30 events, 84 of 200 fuzzed venues failed | partly fixed | `FullOfCargoTest`, `PledgesTest.aReceiptForAnEnrolmentKeepsItToo`; expected to fail: `EvictingPhonesTest.everyVenueFallsQuiet` | A receipt for an enrolment takes a pledge |
| [KB8b](kb8b-hub-knows-no-member.md) | With no server, a hub that was a stranger to a room never brought two of its members together | fixed | `StrangerAsHubTest` | A node remembers one question for each of up to 1,024 rooms. A query that has found no keeper is passed on once more, if another asker is known to hold more |
| [KB11](kb11-seeds-that-still-fail.md) | Some of the fuzzer's seeds still fail | partly fixed | `FuzzTest.whatOnceFailed` with `lone-phone-searches-too-slowly`, `NeighbourhoodTest`; expected to fail: `OpenSeedsTest` | About 120 bytes a second for six minutes, from a phone whose user writes with no neighbour, on a venue's Wi-Fi without multicast |
| [KB12](kb12-two-copies-of-a-desk.md) | Two copies of a desk's folder print the same numbers | partly fixed | `TwoDesksTest.aCopyOfADeskStopsBeforeAnyBadgeOfTheOtherIsUsed`, `twoCopiesOfADeskThatNeverMeetCanIssueOneNumberAndStopOnceTheyDo` | That of tc4 |
| [KB13](kb13-old-app-opens-after-an-upgrade.md) | After an upgrade, the old app opens once more and does not say why it cannot send | partly fixed | `worker.test.ts` | One reload after an upgrade |
| [KB14](kb14-present-names-and-listed-levels.md) | A mention without an id goes by the present name, and an organiser shows at her listed level | partly fixed | `OwnDataTest.aMentionByNameOutlastsAChangeOfThatName`, `NotifierTest.aMentionThatAnEditAddsIsPushed`. The level has none | None |
| [KB20](kb20-latecomers-among-strangers.md) | Among phones that hold only their own rooms, latecomers wait minutes for the newest talk | partly fixed | `AcceptanceTest` (`overnight`, `late-arrival`, `small-rooms`); `doors-open` still misses | See [history in one hop](../history-in-one-hop.md) |
| [KB21](kb21-gateway-pauses-in-its-catch-up.md) | A gateway stored nothing for half a minute, while it lacked events | partly fixed | `DroppedOrderTest` | A request is repeated on a stream that has brought no catch-up for about 7 s |
| [KB22](kb22-talk-waits-behind-joins.md) | While thousands join their room, phones get its talk minutes late | open | none | None |
| [KB23](kb23-a-rush-jams-several-hubs-on-a-narrow-channel.md) | A rush jams a channel of 250 kbit/s that has several hubs | open | `OpenRushesTest.aHallWithSeveralHubsOnANarrowChannelIsLevelWithinAMinute`, as a known miss | None so far |
| [KB24](kb24-window-over-a-recent-rush.md) | With no server, a room that is opened soon after a rush shows only its last message | open | `ProvedWindowTest.withNoServerAMembersPageOfARecentRushIsShown`, expected to fail | None |
| [KB25](kb25-phone-keeps-rooms-it-is-out-of.md) | A phone went on fetching and keeping rooms that its user was out of | partly fixed | `EvictionTest.whatIsSaidInAFormerRoomIsEvictedAndWhatSheCouldReadStays`, `aRoomIsFetchedAgainIfTheKickIsWithdrawnHoursLater`, `PartialPhoneTest.aPhoneStopsFetchingARoomLongAfterItsUserWasKicked` | One more note in a phone's store. Someone whose kick or ban was withdrawn is told of up to 64 more events with her memberships |
| [KB26](kb26-full-server-reads-its-indexes-again.md) | On a full disk, each refused write made a server read its indexes again | partly fixed | `RefusalsWhenFullTest` | While it rests, a full node also refuses a small write that might have fitted |
| [KB27](kb27-gateways-never-go-back.md) | Gateways went back to a home server that had returned only when they next dialled | fixed | `HomeDiallerTest.aGatewayGoesBackToItsOwnHomeServerOnceThatHasReturned` | While a gateway is not at its own server, it calls each one that it prefers every 30 s. The move is one more change of stream |
| [KB28](kb28-four-tests-no-longer-pass.md) | Backfill starves under jitter and does not yield to talk, and walkers split a concourse | partly fixed | `CrowdTest.soItDoesWhereOnlyLongLinksCrossTheConcourse`. The three tests of the rate went with it | See [no rate for Bluetooth](../no-rate-for-bluetooth.md) |
| [KB30](kb30-a-leaver-invites-an-accomplice.md) | Someone who has left a private room can invite an accomplice | no fix exists | `LateKeysTest.aLeaversBackdatedGuestIsListedAndReadsNothingEarlierAndAKickEndsThat`, and for the notice `PrivateTalkIT.aMessageToSomeoneWhoHasNotSignedInIsOnlyInThisBrowserUntilSheHas` | None |
| [KB31](kb31-an-organiser-enters-a-closed-room.md) | An organiser can enter any room that was ever public | no fix exists | `OfficialJoinTest.anOrganiserCanEnterARoomThatWasClosedLongAgo`, of the limit | None |
| [KB32](kb32-a-signed-out-device-gets-keys.md) | A device that had signed out was still given every new key | fixed | `SignInKeysTest.aDeviceThatHasSignedOutIsGivenNoNewKey`, `PrivateTalkIT.aBrowserThatSignsOutWithNoHostLeavesTheReadersOnceItReachesOne` | A sign-out is an event of 106 bytes that weighs about 7 kB, so a badge has about 135 rounds of signing in and out, and not 160. Each of the user's sealed rooms makes a new epoch. An earlier release shows the event as the name U+FFFD, unless the user has chosen a name |
| [KB33](kb33-a-browser-does-not-check-signatures.md) | A browser did not check each private post's signature | fixed | `sealing.test.ts`: a post whose signature is wrong is not shown, even among true ones | Two hashes for each post, and about five signature checks for each writer. Loading 10,000 messages took 1.4 to 1.5 s in five runs, against 0.8 to 1.1 s before. The machine was busy, and the two were not timed in turn |
| [KB34](kb34-a-creator-spends-what-a-server-restores.md) | A room's creator can use up what a server restores for its members | partly fixed | `HostileKeepTest.norWhatTheyNeedInAnotherAttendeesRoom`, `DatingTest`; the limit: `DatingTest.aFastClockThatHadNobodyToAskLetsTalkFromAfterItsBanBeRestored`; expected to fail: `OpenSeedsTest.talkFromAfterABanIsRejected` | A badge can cost a server one more account, about 110 kB |
| [KB35](kb35-hostile-badges-fill-a-phone.md) | Hostile badges take a phone past its bound, and a hundred stop its receipts | open | expected to fail: `HostileBadgesTest.soItDoesAfterAnInvitationThatIsNotAnswered`, `soSheDoesAfterTwoHundredBadgesHaveClaimedAllThatTheyCan` | None |
| [KB36](kb36-liar-keeps-a-node-catching-up.md) | A liar in range keeps a node "catching up", and falsifies the directory's counts | open | expected to fail: `HostileBadgesTest.soIsOneThatIsRepeatedForAnHourAndNeverMadeGood` | None |
| [KB40](kb40-lab-gives-phones-the-whole-set-up.md) | The lab started phones with the whole set-up, so its gates passed where real phones fail | fixed | `StartingDisksTest`, and every simulated test | A scenario that misses a limit is run twice in each build, once with each start |
| [KB42](kb42-allocation-bound-counts-class-loading.md) | A parser's bound on allocation failed now and then | fixed | `room.event.FuzzTest` | None |
| [M1](m1-headers-exhaust-memory.md) | A stranger killed the home server with 42 MiB of empty headers | fixed | `HttpLimitsTest.headersAndTrailersAreBoundedInNumber`, `BoundedBodyTest` | A request may have 64 headers, and 64 of its query parameters are read; a connection is read 8 KiB at a time |
| [M3](m3-push-rules-hold-the-node.md) | One sync with lawful push rules froze a host for 85 s | fixed | `RequestCostTest.roomsThatAreCostlyToCountTakeATurnOfTheNodeEachAndAreAllCounted` | A sync that counts many rooms takes several turns of the node; with over four rooms, a filtered timeline looks less far back in one sync |
| [M4](m4-combining-marks.md) | Messages of combining marks made every search freeze the node | fixed | `TextFoldingTest`, `SearchTest.stepsThatEndEarlyAmongLongMessagesSkipNone` | None measured |
| [M5](m5-refused-requests-leak.md) | Refused requests filled a host's memory | fixed | `RequestCostTest.aRefusedRequestForAnUnknownRoomLeavesNothingBehind`, `RequestCostTest.creationsThatAreNeverStoredAreForgotten` | None measured |
| [M6](m6-search-answer-too-large.md) | One search's answer could be 157 MB, and killed a phone | fixed | `SearchTest.resultsAndTheirContextsShareOnePageAndNoneIsLost` | A page of long results has fewer of them |
| [M7](m7-one-address.md) | Behind one NAT the home server turned away a quarter of the venue, and one stranger could lock out all of it | fixed | `HttpLimitsTest.aWholeVenueFitsBehindOneAddressAndSilentConnectionsDoNotShutItOut`, `HostingTest.aStrangerAtTheSameAddressCannotUseUpAnyonesSignIns` | A stranger can keep one more thread busy with signature checks |
| [M8](m8-stock-client-is-not-told-to-read-again.md) | A stock client is not told to read again, so banned spam stays and late messages are lost | fixed | `StockGapTest.aVenueBanTakesSpamOutOfASmallRoomOnABusyNode`, `aJoinSignedAfterAWipeHidesNoMessage`, `aMarkFromBeforeAWipeHidesNoMessage`, `aReadingOfOneRoomHoldsBackNoNewsOfAnother`, `aBotIsToldOfAnOldMessageThatWasWithdrawnInAGap`, and with the real clients `StockClientStoriesIT.losesTheSpamAndLearnsTheNameOfABusyRoomAfterItsNodeWasAway` | One more sync when a user comes back to a room; after a gap that held a sanction, one more for each 1,000 events of the room |
| [M9, P11](m9-p11-state-and-marks-wait-for-quiet.md) | After a gap, a busy room's state and marks never reach a stock client | fixed | `StockGapTest.aBusyRoomsStateAndMarksComeInTheSyncAfterTheReading`, and with the real clients `StockClientStoriesIT.losesTheSpamAndLearnsTheNameOfABusyRoomAfterItsNodeWasAway` | None beyond that of H9 |
| [M10](m10-late-mention-is-never-unread.md) | A late mention is never unread, and reading a late message makes old ones unread | fixed | `NotificationsTest.aLateMentionIsUnreadUntilAReceiptIsMadeAfterIt` | A receipt has one more field, `chat.harbor.arrival` |
| [M11](m11-kicked-user-reads-edits.md) | Whoever was kicked from a private room still read later edits | fixed | `FormerMemberTest` | None measured |
| [M12](m12-receipts-fill-account-data.md) | Read receipts fill a user's account data, and then blocking fails | fixed | `AccountTest.readMarkersMakeRoomForOneAnotherAndTakeNoneFromSettings` | A user's account data may be 96 KiB, where it was 32 |
| [M13](m13-poll-outlives-its-session.md) | A long poll outlived a revocation or a logout | fixed | `HostingTest.aLongPollGivesNothingAfterItsSessionHasEnded` | One more hash for each sync |
| [M14 (R10)](m14-r10-venue-ban-of-an-invitee.md) | A venue ban of an invited user is in no sync | fixed | `SyncTest.aVenueBanOfSomeoneWhoIsOnlyInvitedComesInASync` | None measured |
| [M15](m15-invalid-utf8-is-altered.md) | Invalid UTF-8 is confirmed and altered | fixed | `TextEncodingTest` | A body or a path that is not UTF-8 now gets 400 |
| [M16](m16-full-state-has-no-prev-batch.md) | A sync with `full_state` has no `prev_batch` | fixed | `SyncTest.aSyncWithTheFullStateSaysWhereTheHistoryOfAQuietRoomGoesOn` | None measured |
| [M20](m20-parsed-bodies-fill-the-heap.md) | A few guests' waiting requests filled a host's heap with parsed JSON | fixed | `InFlightLimitTest` | A guest with over 1 MiB of large requests under way is told to retry, and so are all when together they pass 1/128 of the heap |
| [M40](m40-token-outgrows-a-request.md) | After a restart, a stock client in hundreds of rooms could never sync again | fixed | `StockGapTest.aClientInHundredsOfRoomsCatchesUpWithATokenThatFitsInARequest` | A client catches up in 64 rooms at a time |
| [M41](m41-lost-disk-leaves-spam-and-marks.md) | After a lost disk, a stock client kept spam or a false mark, or missed a message | fixed | `StockGapTest.aBotIsToldOfAWithdrawnMessageThatReachesANewDiskAfterItsBan`, `aMarkComesOffAMessageThatANeighbourGivesBackToANewDisk`, `aCatchUpMissesNothingOnANewDiskThatHasTheSameEventsInAnotherOrder` | A client that has followed a lost disk costs one more query for each of its rooms in a sync, until it logs in again |
| [M42](m42-old-mark-stays.md) | A delivered message stayed marked "only on this device" in a busy room | fixed | `StockGapTest.aMarkComesOffInAGapHoweverMuchOthersHaveSaidSince`, `StockFaultsTest` | None measured |
| [M43](m43-forged-signatures.md) | A stranger's forged signatures took the node's time outside their link's share | fixed | `ForgedSignaturesTest` | A link brings about 250 events for each commit at most, so a large catch-up takes more commits; its speed was not measured |
| [M50](m50-sync-grows-with-its-rooms.md) | One long message in each of many rooms made a sync of tens of megabytes | fixed | `SyncSizeTest` | Once the timelines of a sync have 2 MiB, a room whose last event is more than its share has an empty limited timeline, and a stock client catches up in more syncs |
| [M51](m51-guesses-lock-a-user-out.md) | A stranger at the same address could keep a user from signing in with a password | fixed | `HostingTest.aStrangerAtTheSameAddressCannotUseUpAnyonesSignIns` | A password can be guessed at the full rate of requests, as a token always could |
| [M52](m52-forged-token-reads-every-room.md) | A made-up number in a sync token cost a query for each room of the venue, for each room of the user | fixed | `QueryPlanTest.arrivalNumbersAreReadOnceHoweverManyAreLookedFor` †, `StoreContract.arrivalNumbersComeAndGoWithTheirEventsWhileTheStoreIsOpen` | 8 to 10 bytes of memory for each event, and one pass over an index, on a node that serves a stock client |
| [M53](m53-bot-misses-a-returned-message.md) | A bot never heard a message that was rejected as it came, and accepted during a gap | fixed | `StockGapTest.aBotHearsAMessageWhoseBanLosesToADemotionInAGap`, `StockGapTest.aBotHearsAMessageThatWasRejectedAsItCameAndIsAcceptedInAGap` | After a gap with a power event, the room is resolved again for each page of the search; a stock client's token has up to four more numbers; a bot may be given a message twice after an overdraft, or after four gaps within one catch-up |
| [M54 (K10)](m54-keys-with-one-tag.md) | One badge could make each forged event cost 500 signature checks | fixed | `SharedTagTest` | A new rule, so nodes must be upgraded together: a badge with five different keys under one device tag is overdrawn |
| [M55](m55-tls-key-updates.md) | A stranger's TLS key updates filled a host's heap and held its network thread | fixed | `HttpsTest.aClientIsServedButCannotUpdateItsKeysOrShakeHandsWithoutEnd`, `HomeListenerTest.aPeerThatKeepsUpdatingItsKeysIsDropped`, `TlsRecordLimitTest` | HTTPS is TLS 1.2 only, so a new connection takes one more round trip unless it resumes a session |
| [M56](m56-handshakes-on-the-home-link.md) | A stranger's handshakes on the home server's port for nodes ran on the thread of all its links | fixed | `HomeListenerTest.aHandshakeIsNotWorkedOutOnTheThreadThatServesAllLinks`, `HomeListenerTest.aCostlyKeyExchangeIsRefused` | One more thread while handshakes go on; P-521 is refused on that port too |
| [M57](m57-orphans-are-checked-at-once.md) | Thousands of forged events could wait for one enrolment, and were then all checked in one turn | fixed | `OrphansTest` | None measured |
| [M58](m58-marks-outgrow-a-request.md) | Unsent messages in hundreds of rooms made a stock client's token too long for a request | fixed | `StockGapTest.aClientWithUnsentMessagesInHundredsOfRoomsKeepsAShortTokenAndLosesItsMarksInTheEnd`, `StockGapTest.theLongestTokenFitsInARequestBesideTheLargestFilter` | A request's line may be 12 KiB, not 8; a client that is due to read over 128 rooms again reads all of its rooms |
| [M59](m59-proof-restarts-with-each-connection.md) | Over connections that kept breaking, the proof of an overdraft could still fail for ever | fixed | `HeldUpTalkTest.soItDoesThoughNoStreamLastsLong` | None measured |
| [M60](m60-counting-without-rules.md) | A sync read all of a user's rooms in one turn, if their messages met no push rule | fixed | `RequestCostTest.soDoRoomsWhoseMessagesAreReadAndMeetNoRule` | A first sync of many busy rooms takes a few more turns of the node |
| [M61](m61-refused-group-is-never-joined.md) | A node that was once refused the multicast group never listened to it on that network | fixed | `LocalNetworkIT.aNodeListensOnceTheSystemLetsItJoinTheGroup` | None measured |
| [M70](m70-key-updates-by-redialling.md) | One badge could hold the home server's network thread by redialling with key updates | fixed | `HomeListenerTest.aBadgeThatKeepsRediallingWithRecordsThatCarryNoDataIsTurnedAway` | A badge that sends over 128 KB of such records gets no new stream until it has waited a second for each further kilobyte |
| [M71](m71-bans-tip-comes-in-a-gap.md) | A bot never heard the messages that a ban's tips brought back during a gap | fixed | `StockGapTest.aBotHearsTheMessagesThatABansTipsBringBackInAGap` | Each page of a stock client's catch-up looks up the tips of the room's bans, and of the venue's; after such a gap a bot may be given twice those of the subject's messages that the ban does not name |
| [M72](m72-key-updates-behind-finished.md) | Key updates in a handshake's last record were neither charged for nor refused | fixed | `HomeListenerTest.keyUpdatesInAHandshakesLastRecordAreNotWorkedOut` | A large frame that comes close behind a handshake is read only when that is over |
| [M73](m73-clock-set-right-in-two-steps.md) | A clock that was set right in two steps after a reboot stayed wrong for the order | fixed | `RoamingOrderTest.soItDoesIfItIsSetRightInTwoSteps` | None measured |
| [M74](m74-uplink-inside-the-halls-subnet.md) | `--lan` did not keep out an uplink whose subnet lay inside the hall's | fixed | `ScopeTest.anAddressOfTheHallsSubnetIsNotLocalIfANarrowerRouteLeadsToTheUplink` | With `--lan`, a route is looked up for addresses on the hall's own subnet too |
| [M75](m75-thiefs-script-with-the-true-tag.md) | A thief's script that bore the true ETag outlived its server | fixed | `worker.test.ts`, `SiteTest.soIsOneThatBearsTheTrueOnesTag` | Under HTTPS the page is fetched at each start |
| [M76](m76-thiefs-page-is-never-renewed.md) | A thief's page that the browser was told to keep is never renewed | **no fix exists** | expected to fail: `BrowserStorageIT.aPageThatAThiefToldTheBrowserToKeepGivesWayToTheTrueOne` | None |
| [M80](m80-reading-empties-threads.md) | One late message emptied every thread in matrix-js-sdk, and a restart made it throw | fixed | `StockSyncTest.aReadingsTokensCanBeConvertedForThreads` | A forward reading from a token takes one more request, for an empty last page; a backward page from an expired sync token starts at the room's end, where it was refused |
| [M82](m82-sdk-keeps-old-timelines.md) | With `timelineSupport`, matrix-js-sdk misplaces a late message, or never shows it | **partly fixed; the rest is the SDK's own fault** | `StockSyncTest.whatCameLateInAGapIsNotHiddenInTheEndOfTheRoom`; expected to fail: `SdkLimitsIT.withTimelinesALateMessageMovesToItsPlace` | After a gap that held a late message, or over 64 events of a room, any stock client shows those at the bottom for one sync, and is then told to read again |
| [M83](m83-withdrawn-state-stays.md) | A topic that a ban had withdrawn stayed in stock clients | fixed | `StockSyncTest.withdrawnStateThatNothingReplacesIsEmptied` | None measured |
| [M84](m84-gap-hides-talk-before-a-leave.md) | After a restart, a bot missed the messages of a room that its user had since left | fixed | `StockSyncTest.aGapHidesNothingThatCameBeforeTheUserLeft`, `soIsWhoeverDeclines`, `FormerMemberTest.anInvitationThatComesToNothingTakesNothingAwayAndShowsNothingNew`, `SdkGapsIT.whoeverDeclinesToComeBackIsShownWhatCameBeforeTheKick` | After a lost disk, a stock client is also given the rooms that its user has left, whole |
| [M85](m85-search-misses-other-alphabets.md) | Search missed words by their case or accents in several languages | fixed | `SearchTest.doesSoInOtherLanguages` | None measured |
| [M86](m86-sdk-ranks-edits-by-their-clocks.md) | matrix-js-sdk showed an older edit if that came from a device with a fast clock | fixed | `StockSyncTest.theLastEditHasTheLatestTimeWhateverItsClockSaid`, `inTheHistoryTheBundledEditOutranksTheOthers`, `editsThatComeTogetherRankAmongThemselves` | An edit's time can differ from its sender's clock in a stock client's sync, and in the copy that is bundled with its message; an edited message takes one more look-up |
| [M87](m87-bot-misses-messages-across-an-upgrade.md) | A bot missed late messages for good across an upgrade from schema 5 | fixed | `StockSyncTest.aTokenFromBeforeArrivalNumbersIsGivenAllThatItMayLack`, `OldHistoryContract.itsPlacedEventsGetArrivalNumbers` | The upgrade from schema 5 rewrites every event's row, and so needs free space for a copy of them; each stock client is then given its rooms whole once, so a bot hears old messages again |
| [M88](m88-sdk-keeps-a-deleted-reaction.md) | After a late message, a deleted reaction stays in matrix-js-sdk | **the SDK's own fault; edits no longer cause it** | expected to fail: `SdkLimitsIT.aReactionCanBeDeletedAfterAReading` | None, since nothing was changed |
| [M89](m89-sdk-ignores-a-second-edit.md) | After a reading, matrix-js-sdk did not show a further edit of an edited message | fixed | `StockSyncTest.aFurtherEditIsBundledOnceMoreAndNeedsNoReading`, and with the SDK `SdkGapsIT` and `SdkRacesIT` | One more sync after a further edit, or the deletion of one |
| [M90](m90-gzip-against-a-clients-wish.md) | A client that ruled gzip out was sent gzip | fixed | `HttpLimitsTest.butNotForOneThatRulesItOut` | None measured |
| [M91](m91-mark-stays-in-a-former-room.md) | A stock client kept "only on this device" on a message in a room that its user had left | fixed | `StockSyncTest.aMarkIsTakenOffInARoomThatItsAuthorHasLeft`, `StockGapTest.aMarkComesOffInAGapAfterItsAuthorHasLeftTheRoom`, `soItDoesAfterABan`, `SdkGapsIT.aMarkComesOffAfterABanAndARestart` | A sync lists such a room under `leave` once more |
| [M92](m92-sdk-misses-the-state-of-a-gap.md) | After a restart of its node, matrix-js-sdk missed the bans and topics of the gap | fixed | `StockSyncTest.stateThatAClientMayHaveJustReadIsGivenAsStateToo` | Just after a reading or a gap, a stock client is given each change of state twice in one sync, in `state` and in `timeline` |
| [M93](m93-replay-sets-the-state-back.md) | A repeated timeline set matrix-js-sdk's state back | fixed | `StockSyncTest.whoeverIsBannedIsNotGivenTheirJoinAgainAfterARestart`, `theStateIsGivenOnceMoreAfterATimelineThatMayHaveSetItBack` | After a catch-up in which one piece of state changed twice, a stock client is given the room's state, without first joins, in one more sync; the SDK can show the older state until then |
| [M100](m100-failed-request-is-closed-in-silence.md) | A request that failed could be closed with no answer and nothing in the log | fixed | `ConnectionTest`; no test forces the race | None measured |
| [M101](m101-repeated-join-is-not-signed.md) | A repeated join, or levels that are put back unchanged, were confirmed and not signed | partly fixed | `MembershipTest.butALaterJoinOnAPhoneThatIsCutOffOverridesALeaveElsewhere`, `aRepeatedJoinOrUnchangedLevelsMakeNoNewEvent`, `soDoesOneAtAServerWhetherOrNotItIsOnline`; the limit: `levelsThatArePutBackUnchangedDoNotOverrideAChangeBeyondASplit` | Such a join takes about a 600th of what an attendee may sign, and a bot can spend a quarter on them |
| [N1](n1-thin-line-never-catches-up.md) | On a thin internet line, a gateway that was behind never caught up | fixed | `UnevenLinksTest.aGatewayCatchesUpOverASlowLine` | A stalled stream is given up after 4.5 s and four round trips, which is 12.5 s at a round trip of 2 s, and the former 6.5 s up to 0.5 s; after 24.5 s if no pong has come yet. Frames on streams have at most 4,000 bytes, not 16,000 |
| [N2 (T4)](n2-t4-long-round-trip-never-connects.md) | At a round trip of 2.6 s, or of 2 s with TLS 1.2, the home server was never reached | fixed | `HomeDiallerTest.aSlowAttemptSucceedsAfterTheNextHasBegunAndEndsIt`, `HomeListenerTest.aHandshakeMayTakeLongerThanTheLongestRoundTrip`, `BluetoothTest.aDialThatConnectsLateStillHasTimeForItsGreeting`, `UnevenLinksTest.aGatewayCatchesUpOverASlowLine` | Up to six attempts at once for each address, where there was one; "no answer" is logged after 30 s, not 5 s; a caller that has begun a handshake may hold it for 20 s, not 5 s, with the same bound of 500 at once |
| [N4](n4-takeover-leaves-locks.md) | A standby could take over and then never write | fixed | `LeaseTest.norIfTheLeaseRunsOutInTheMiddleOfItsClaim` | None measured |
| [N5](n5-failed-first-start.md) | One failed first start left a lone gateway catching up for ever | fixed | `DataFolderTest.aNewKeyHasNotRunUntilANodeSaysSoHoweverOftenItsFolderIsOpened`, `BoundedWaitTest.aWipedNodeThatNobodyEverJoinsBansAfterAMinute` | None measured |
| [N6](n6-restarted-gateway-mutes-guests.md) | A restarted gateway refused its hosted guests for two minutes, or for as long as the internet came and went | fixed | `BoundedWaitTest.aLineThatComesAndGoesDoesNotRenewTheWaitOfARestartedGatewaysGuests` | None measured |
| [N7](n7-revoke-trusts-a-node-that-is-behind.md) | `venue revoke --history` trusted a node that was behind, and withdrew honest messages for good | fixed | `VenueCommandTest.aRevocationGoesOnlyByANodeThatIsUpToDate`, `VenueCommandTest.norByOneThatHasAGapInWhatTheBadgeWrote`, `DiskTest.aFullNodeIsNotTakenToHoldWhatItsNeighboursDo` | A revocation by a stopped or lone server needs `--force`; a running node rewrites one byte every 10 s |
| [N8](n8-answer-from-another-address.md) | A gateway that is asked at its second address is never reached | fixed | `NeighbourhoodTest.aGatewayThatIsAskedAtItsSecondAddressAndAnswersFromItsFirstIsAPeer` | None measured |
| [N9](n9-two-people-get-one-badge.md) | `venue make` gave one person another's badge | fixed | `VenueMakeTest.whoeverLosesABadgeDoesNotGetThatOfSomeoneWhoSharedTheirEmail`, `VenueMakeTest.anotherNameUnderAnEmailKeepsTheBadgeOnlyIfItIsACorrection` | A name that is changed by more than its case, accents or punctuation gets a new badge |
| [N10](n10-home-server-leaves-its-balancer.md) | One gateway's failing line took the home server out of its balancer | fixed | `HealthTest.aHomeServerThatIsStillCatchingUpAfterAMinuteIsReadyForItsBalancer` | On the home server, an alarm for catching up must now use the status page or the metrics, and not `/health/ready` |
| [N11](n11-half-copied-events-stop-a-start.md) | A half-copied `venue.events` kept a gateway from starting again | fixed | `RolesIT.aHalfCopiedFileOfEventsDoesNotKeepANodeThatHasRoomsFromStarting` | None measured |
| [N12](n12-database-clock-set-back.md) | No home server came back if the database's clock was set back | fixed | `LeaseTest.aLeaseDoesNotOutlastTheSettingBackOfTheDatabasesClock` | Setting that clock back under a running holder may now cause one needless takeover |
| [N13](n13-export-shows-a-deleted-topic.md) | An export showed a topic that had been deleted | fixed | `ExportTest.aDeletedTopicIsLeftOut` | None measured |
| [N14](n14-backup-reports-false-damage.md) | A backup of a sound, busy node could say that its database was damaged | fixed | `SnapshotTest.aCopyThatTheWriterOvertakesIsNotTakenForDamage` | A backup reads the log, of 16 MB or so, a second time |
| [N15](n15-large-multicast-is-lost.md) | Where small multicast passes and large does not, nodes hardly catch up, although unicast works | fixed | `NeighbourhoodTest.whereOnlySmallMulticastPassesPhonesTurnToUnicast` | Protocol: a beacon may carry a size; one for each 4,000 bytes of large frames, or in 10 s if there are fewer |
| [N20](n20-corrected-clock-pushes-rooms-ahead.md) | A slow host whose clock was corrected put its rooms ahead by its whole error | fixed | `RoamingOrderTest.aSlowGatewayThatIsToldTheTimeAfterARestartDoesNotAddItToARoomsLead`, `aSlowClockThatIsSetRightWhileTheNodeIsOffPutsNoRoomAhead`, `theOldLeadDoesNotComeBackIfTheStoreMissesTheCorrection`, `aCorrectionIsNotAddedToAClockThatWasSetRightDuringAReboot` | `keys/order` is synced once a minute while a node's clock is corrected, or has a lead that nobody has confirmed |
| [N21](n21-stranger-puts-a-phones-time-back.md) | A false answer about the time could stay with a phone, and undo a gateway's correction | fixed | `RoamingOrderTest.aPhoneThatAStrangerHasPutBehindComesRightOnceOthersTalk`, `aMemberCannotMakeAGatewayForgetTheHomeServersCorrection`, `twoPhonesThatWereToldTheSameLieDoNotConfirmEachOther`, `aStrangerCannotMoveAGatewaysTimeNorPutAPhonesAhead`, `norCanHeAnswerAGatewaysPollInTheNamesOfOthers` | A node whose clock was corrected by a neighbour asks again when it hears a like clock, after 10 s at first and in the end every ten minutes |
| [N22 (P23)](n22-p23-refusal-after-a-freeze.md) | A recovering node refused someone who had already spoken again, after a freeze or a restart | fixed | `RecoveryTest.aWipedPhoneThatHasSpokenAgainIsNotRefusedAfterAFreeze`, `norAfterARestart`, `theGuestOfAWipedHostWhoHasSpokenIsNotRefusedAfterAFreeze` | One more note in the store while a node recovers |
| [N30](n30-lost-beacon-renews-a-bans-wait.md) | A lost beacon began a wiped moderator's minute of waiting anew | fixed | `RecoveryTest.aNeighbourThatSeemsGoneForAMomentDoesNotRenewTheWait`, `RecoveryTest.laterCatchUpRenewsTheWaitForAnEventOnlyIfItsHolderIsStillThere` | None measured |
| [N50](n50-old-store-bans-before-it-hears.md) | A node that knew its store to be old signed a ban before anything had come back | fixed | `RecoveryTest.evenIfTheBanIsAskedForBeforeAnyOfItHasComeBack`, `aNodeThatHasNeverMetAnyoneBansAtOnceAfterARestart` | A node that finds its store old refuses bans for its first minute alone, after each start until it has caught up |
| [N51](n51-clock-set-right-after-a-reboot.md) | A clock that a reboot had set back stayed wrong for the order after it was set right | fixed | `RoamingOrderTest.aClockThatARebootHasSetBackCountsOnceItIsSetRight` | One more record in `keys/order` after such a reboot |
| [N52](n52-slow-phone-stays-slow.md) | A phone with a slow clock stayed slow beside a gateway that knew the time | fixed | `RoamingOrderTest.aSlowPhoneBesideAGatewayFollowsWhatItsOwnerSaidElsewhere` | About 40 bytes for each user that such a phone polls; any node now answers a phone's poll |
| [N53](n53-fast-phone-stops-asking.md) | A fast phone that had signed anything did not ask other phones for the time | fixed | `RoamingOrderTest.aFastPhoneThatHasOnlyTakenANameStillAsksTheTimeOfOtherPhones`, and seed 5 of `CatchUpTest.catchUpDoesNotHoldUpLiveTalkWhicheverFramesAreLost` | A phone whose time nobody has confirmed asks three times, and then ever less, down to once in ten minutes; among four nodes or fewer on a slow radio, one more copy of an event that was lost twice |
| [N54](n54-snapshot-passes-for-a-restart.md) | A data folder that was put back without being copied passed for a plain restart | fixed | `RecoveryTest.aBanFromASnapshotThatWasRolledBackKeepsWhatSheHadSeen` | After any restart, as after a reboot, a ban, kick or demotion is refused while events from before the start keep coming, for 150 s at most |
| [N55](n55-false-listeners-keep-phones-apart.md) | Strangers who pose as listeners keep phones that depend on connections apart | **partly fixed** | `HostileNeighboursTest.norDoSix`, `norDoTwentyWhereMostPhonesOnlyRead`, `norDoThoseWhoComeBackUnderNewNamesBeforeTheyAreFoundOut`; expected to fail: `norDoSixWhoHoldBadges` | One question and answer on each connection that has long brought nothing; a phone that is cut off on a very poor channel may take true neighbours for strangers, and then dials by lot for half an hour; no change of format |
| [N56](n56-phones-never-learn-the-time.md) | A fast phone put its room ahead though it had neighbours with right clocks | fixed | `RoamingOrderTest.aFastPhoneAmongSilentPhonesThatNobodyHasToldTheTimeIsPutRight`, `aFastPhoneThatHasLongAskedInVainAsksAgainWhenItMeetsSomebodyNew`, `phonesThatMisledAnOfflineGatewayAreOverruledOnceItHasBeenOnline`, `soAreTheyAndThatGatewayByAnotherThatHasBeenOnline`, `aPhoneAsksAnOfflineGatewayOnceAMinuteAndStopsWhenItHasBeenOnline` | About 40 bytes for each user that an unconfirmed phone polls when it is asked for the time; such a phone asks three more times for each new neighbour; each phone polls one gateway after its time is confirmed, about 40 bytes, which the lab's prepared phones do not, so its figures leave that out; a node whose time is provisional repeats that poll once a minute at each gateway whose time is too; protocol: a poll's answer has a third standing, which earlier builds take for a malformed frame, so all nodes must be upgraded together |
| [N57](n57-new-phones-cost-more-air.md) | A quiet hall of phones that have just started takes more than three times the message bytes | fixed | `OpenBugsTest.aQuietHallOfPhonesThatHaveJustStartedSendsAtMostThreeTimesTheMessageBytes` | None, since nothing was changed |
| [N70](n70-salvage-leaves-out-intact-messages.md) | A salvage left out confirmed messages that the damage had not hit | fixed | `SalvageTest.aPageThatMisdescribesItselfLosesNoRow`, `aConfirmedCommitOutlivesTheEndOfTheLog`, `aConfirmedCommitOutlivesTheHeaderOfAnyOfItsFrames` and `aLogWithoutItsFileGivesWhatItHolds` | A salvage searches every byte of every page, and not only the rows that a page lists |
| [N71](n71-backup-of-a-damaged-store.md) | `backup` and `restore` accepted a damaged store | fixed | `BackupTest.aStoreWithADamagedRowIsNotBackedUp` | Both read every event once more. An earlier backup with such damage is now refused: unzip it, and give `restore` its `store` folder to get the events |
| [N72](n72-damaged-name-in-a-backup.md) | A backup with a damaged name in its directory was restored without that key | fixed | `BackupTest.damageToTheDirectoryOfABackupIsReportedOrHarmless` | `restore` inflates the file twice |
| [N73](n73-failed-backup-leaves-a-draft.md) | A backup that filled the disk left its draft there for good | fixed | `DataFolderTest.aWriteThatFailsLeavesNoDraftBehind` | None |
| [N74](n74-finding-damage-changed-the-files.md) | A node that found damage rewrote its database and deleted its log | fixed | `DamagedFileContract.damageThatIsFoundAfterAKillChangesNoFile`, on the desktop and on Android | After a kill, the checkpoint delays the first write and not the start |
| [N75](n75-damaged-index-under-a-running-node.md) | A flipped bit in an index silently hid messages from a running node | fixed | `DamagedIndexContract`, `DamagedIndexTest` | [The indexes are in memory](../indexes-in-memory.md) |
| [N80](n80-full-postgres-claims-room.md) | A home server whose PostgreSQL disk was full said that it had room, and a revocation by it withdrew honest messages | fixed | `PostgresStoreTest.aNoteThatFitsIsNotTakenForRoomForEvents` | While its database is full, a home server tries to make and drop a small table once a second |
| [N81](n81-long-migration-loses-its-lease.md) | A large PostgreSQL store could not be upgraded from schema 5 | fixed | `SavedStoresTest.inPostgresALongMigrationKeepsItsLease` | None measured |
| [N82](n82-waiting-events-starve-claims.md) | Sixteen waiting events from one browser kept other guests' messages marked as unsent | fixed | `ReceiptsTest.laterEventsThatWaitForEverDoNotKeepAnEarlierOneFromBeingClaimed` | None measured |
| [N83](n83-export-from-a-standby-gives-no-warning.md) | An export from a standby's folder did not say that the home server was behind | fixed | `ExportTest.soDoesAStoreThatHasYetToGetItsHistoryBack` | An export from PostgreSQL always has a warning unless that folder's server is running and in charge |
| [N90](n90-large-datagrams-are-dropped.md) | On Wi-Fi that drops large packets, a long message and its sender's later ones never arrive | fixed | `NeighbourhoodTest.largeFramesReachAPeerOverAPathThatDropsLargeDatagrams`, `lossIsNotTakenForALimitAndALimitThatHasGoneIsForgotten` | Protocol: two new kinds of packet, which older nodes ignore, so both ends need the fix. 40 bytes in 10 s for each peer that is sent large frames, and one padded datagram if the largest was lost. The lab does not count these, since its MTU is known. Behind a limit, a frame is lost with any of its two or three fragments |
| [N91](n91-own-multicast-stops.md) | When one node's multicast stops being forwarded, its messages wait for minutes although unicast works | fixed | `NeighbourhoodTest.aNodeWhoseMulticastStopsBeingForwardedGetsAPeerOnceItTalks`, `whereMulticastWorksTalkersCheckItCheaplyAndMakeNoPeers` | An ask and its answer, 124 bytes, every 10 s for each gateway that keeps multicasting, and about every 5 s for all such phones together, in a venue whose gateways' addresses are configured |
| [N92](n92-venue-make-loses-to-the-app.md) | `venue make` fails to change a topic that was set in the app after a promotion | partly fixed | `VenueMakeTest.aTopicFromTheFileReplacesOneFromTheAppButARerunDoesNot`, `soItDoesWithNoNodeAtHand`; `SettingsTest` | None: the repeated settings are gone |
| [N93](n93-own-multicast-stops-without-addresses.md) | Where no address is configured, a node is slow to learn that its own multicast has stopped being forwarded | fixed | `NeighbourhoodTest.soItDoesWhereNobodyIsGivenAnAddress`, `BadgeCheckTest.theLinkIsToldOnlyWhileAReceiptFailsToCome` | An ask and its answer, 124 bytes, every 10 s at most, and only while a receipt is overdue |
| [N100](n100-no-receipt-for-uploads.md) | A message that reached the home server by an upload or an import was never said to be there | fixed | `CustodyTest.theHomeServerSignsForAMessageHoweverItCameThere` | The home server's receipts, which are rationed as before, also cover its imports and its own guests' events |
| [N101](n101-salvage-strands-later-messages.md) | A salvage said nothing of the intact messages behind a damaged one, and their texts were lost | fixed | `RestoreCommandTest` | None measured |
| [N102](n102-salvage-takes-a-refused-commit.md) | A salvage brought back messages that had been refused when a sync of the disk failed | fixed | `SalvageTest.theEndOfARefusedCommitStaysOut`, `noFlippedBitInAnyHeaderOfTheLogLosesAMessage`, `norDoesAHeaderThatIsOverwritten` | A salvage reads each frame once more, for its checksum |
| [N103](n103-unnamed-acts-are-overruled.md) | After more than 16 concurrent acts of moderators, a change of levels undid some that its author had seen | fixed | `SeniorityTest.aDemotionUndoesNoneOfManyConcurrentBansThatItsAuthorHadSeen`, `oneThatCannotIsRefusedUntilItCan`, `soIsADemotionOfAllTheirAuthors`, `aModeratorWhoForksHerChainStopsNoChangeAndCrowdsOutNobodysBan` | A change of levels that bears on more than 16 concurrent acts is refused, until a smaller change has been made for about every 16 too many |
| [N104](n104-misnumbered-frame-loses-a-long-message.md) | A salvage lost an intact long message if a frame of the log had a damaged page number | fixed | `SalvageTest.aLongMessageOutlivesAWrongNumberOnAnyOfItsFrames` | A salvage reads each frame once more |
| [N113](n113-desk-is-level-before-it-compares.md) | `venue revoke --history` trusted a server that had only just come back in touch | fixed | `RecoveryTest.aServerThatIsBackInTouchIsNotLevelBeforeItHasCompared` | The command refuses a server for up to a minute after it has been alone or asleep |
| [N114](n114-gateway-without-its-keys-forgets-the-count.md) | A gateway that had lost its keys with its disk said that it had caught up, and a ban there withdrew the rest | fixed | `RecoveryTest.aGatewayThatLostItsKeysTooGoesOnSayingThatItIsBehind`, `aNewGatewayIsBehindEvenIfItsCatchUpBeganBeforeAnyCount`, `aBanOnANewPhoneWaitsAQuarterOfAnHourForWhatTheHomeServerCounted` | Any new gateway whose internet fails amid its first catch-up may say that it is catching up until the internet returns; bans, kicks and demotions wait for up to 15 minutes there, and on a new phone that is cut off in the same way |
| [N115](n115-wrong-clock-ends-a-bans-wait.md) | With a wrong clock, a restored moderator's ban did not wait for her catch-up | fixed | `RecoveryTest.aBanFromAnOldStoreKeepsWhatSheHadSeenWhateverTheClocksSay` | On a new or old store, a cut waits for any catch-up, and not only for events that are dated before the start |
| [N116](n116-named-history-with-a-fast-clock.md) | `venue make --history` silently left the app's topic where a gateway's clock was ahead | fixed | `VenueMakeTest.soItDoesIfANamedNodesClockIsAhead`, `anUnchangedFileRevertsNothingAtANodeThatGotTheAppsTopicFirst` | The history must be at hand in the run that changes the topic |
| [N117](n117-gateway-name-beyond-ascii.md) | A gateway with a letter beyond ASCII in its name could not run under systemd, or without a locale | fixed | `VenueMakeTest.aServersFolderHasAnAsciiNameThatIsItsOwn`, `aServersFolderThatAnEarlierBuildNamedIsKeptUpInAnyLocale` | Such a gateway's folder has a checksum in its name |
| [N118](n118-venue-make-spends-the-allowance.md) | `venue make` spent the founder's allowance on levels, and then refused to run | fixed | `VenueMakeTest.anyNumberOfRunsCanAddAnOrganiser`; `OfficialJoinTest` | The folder stops changing levels about a tenth sooner |
| [N119](n119-half-upgraded-venue.md) | In a half-upgraded venue, a change of levels stops the talk from upgraded nodes to the others | fixed | `RulesVersionTest` | None |
| [N120](n120-desk-off-the-wifi-is-level.md) | `venue revoke --history` trusted a server for two minutes after its Wi-Fi had gone | fixed | `VenueCommandTest.norByOneThatHasHeardNobodySinceTheCommandBegan`, `aRevocationSaysWhyAndNamesTheGatewaysThatAreNotHeard`, `HeardFileTest`; `RetirementTest.aKeepRestoresOnlyWhatALossAloneWithdrew` | The command takes 30 to 95 s, and keeps what the badge writes meanwhile. It can refuse a sound server whose neighbours are silent for a minute. A running node rewrites 8 bytes every 5 s |
| [N121](n121-restore-that-waits-gives-no-warning.md) | `export` and `backup` gave no warning while a restore waited to be taken in | fixed | `ExportTest.soDoesOneThatHasYetToTakeInARestore` | None |
| [N122](n122-window-stalls-after-a-lost-disk.md) | After a lost disk, a phone's window can stand still for a minute | open | `ProvedWindowTest.aMessageThatAServerLacksTooHoldsNoWindowUpForLong`, expected to fail. It shows a cause that fits | None |
| [OP1](op1-venue-make-bans-the-victim.md) | `venue make` banned a theft's victim for good | fixed | `ReplacementBadgeTest.oneThatIsInUseIsNeverBannedFromTheVenue`, `aTheftsVictimGetsHerLevelAndNoneOfTheThiefsBans`, `whereAThiefMayHaveEarnedAVenueBanTheOrganiserIsAsked`, `DeskTest.noVenueBanFollowsATheftNorStrikesABadgeInUse` | An organiser must ban a replacement that is already in use in the app, and a false claim of theft sheds a ban if she believes it |
| [OP2](op2-archive-leaves-out-a-room.md) | `archive` left out a public room whose creator was banned, with no word | fixed | `ExportTest.theArchiveHasARoomWhoseCreatorIsBannedFromTheVenue`, `theArchiveSaysWhatItLeavesOut` | None |
| [OP3](op3-room-by-invitation-in-the-clear.md) | A room from `venue room --kind invite` was not encrypted | fixed | `VenueMakeTest.aRoomByInvitationIsSealedAndNoPublicRoomOfItsName` | `export` refuses such a room. One that an earlier release made stays in the clear, and says "Not private" |
| [op4](op4-erasure-misses-an-earlier-badge.md) | Erasing a person left what she wrote under an earlier badge | fixed | `TwoDesksTest.theFolderErasesHimUnderEachOfHisBadges`, `soDoesADeskAndHisMessagesThenLeaveTheFolder`; `DeskIT.theAppErasesSomeoneUnderTheBadgeThatADeskReplacedToo` | The app asks once more for each further badge |
| [OP5](op5-moved-talk-takes-the-lobby.md) | Moving one talk renamed a listed room | fixed | `ProgrammeTest.aListedRoomStaysWhenItsOnlyTalkMovesOutOrIn` | None |
| [OP6](op6-upgrade-gives-second-badges.md) | After an upgrade, ordinary lists gave everyone a second badge | fixed | `VenueMakeTest.aRowThatIsCorrectedKeepsItsBadgeUnlessThatCouldBeAnothers` | None |
| [OP7](op7-corrected-accent-gives-a-second-badge.md) | A corrected accent gave a second badge, free of bans | fixed | `VenueMakeTest.aRowThatIsCorrectedKeepsItsBadgeUnlessThatCouldBeAnothers` | None |
| [op8](op8-restored-desk-has-no-ledger.md) | A restored desk had lost its ledger | fixed | `BackupTest.aDesksLedgerComesBackAndIsMarkedAsOld`, `DeskTest.aRestoredDeskFindsItsWalkInsAndRisksNoNumber` | A restored desk issues no badges: an organiser adds a new desk for that. Backups hold walk-ins' names and emails |
| [op9](op9-lists-are-misread.md) | Lists of attendees were misread with no note | fixed | `TicketExportsTest.aSheetOfTicketsComesBeforeOneOfOrders`, and two cases of `onlyThePersonWithAValidTicketGetsABadge` | Such a list gives other badges at its next `venue make` |
| [op10](op10-copied-history.md) | A copy of an old data folder passed for a running server | fixed | `VenueCommandTest.norByAFreshCopyOfALevelServersFolder` | One more file in a data folder. A node of an earlier release counts as stopped |
| [op11](op11-erased-text-stays-in-venue-events.md) | An erased person's messages stayed in `venue.events` | fixed | `TwoDesksTest.soDoesADeskAndHisMessagesThenLeaveTheFolder` | None |
| [OP12](op12-badges-after-the-end.md) | Dead badges were printed after the event's end | fixed | `VenueMakeTest.noBadgeIsMadeAfterTheEnd` | None |
| [op15](op15-utf8-with-one-accent.md) | A list in UTF-8 with a single accent was read as Thai | fixed | `TicketExportsTest.utf8WithASingleAccentIsReadAsSuch` | None |
| [op16](op16-nameless-guest-kills-its-host.md) | A guest who signed in without the name on his badge killed the server | fixed | `NamelessGuestTest` | None |
| [op17](op17-lost-desk-ends-its-badges.md) | Revoking a desk as lost ended all its badges, unasked | fixed | `TwoDesksTest.aDeskIsNotRevokedAsLostWhichWouldEndItsBadgesUnasked` | None |
| [P2](p2-kick-drops-earlier-messages.md) | A kick or a demotion dropped what its target had said earlier across a split | fixed | `UnwitnessedTalkTest`, `TalkByDateTest`, `KeepTest.allThatMetNoServerBeforeTheActCanBeReadEverywhereAndNothingFromAfterIt`, `FoldTest` | A change of protocol: someone kicked from a public room can go on posting until their node hears of it, or with a modified client until they are banned or the room is closed. A closing names 20 more bytes for each chain of a kicked user. With a modified client, someone who is kicked from a closed room can have 32 backdated events restored within a day |
| [P4](p4-order-across-hosts.md) | A guest who changed hosts had two messages reversed if any clock in the first hall was fast | no fix exists | `RoamingOrderTest`, `VenueMakeTest.theClockOfTheMachineThatMakesARoomDoesNotOrderWhatIsSaidInIt`; the limits: `aFastClockThatHadNobodyToAskPutsItsHallAheadByItsError`, `aSlowGatewayLosesItsCorrectionInAPowerCutThatIsLongerThanItsError` | Format and protocol: an event's advance may be negative, and sync has five new items, so all nodes must be upgraded together; about 25 bytes after each start and on each new stream, 40 for each user that a gateway polls, and 40 for each room that is ahead, between hosts, every ten minutes; a host judges a room as soon as an event in it comes from the future; after a reboot, a node that nobody tells the time holds its sends for the full 9.5 s |
| [P5 (Y7)](p5-y7-full-neighbour-is-relied-on.md) | A gateway or home server with a full disk is still relied on, so phones that could reach each other do not | fixed | `FailingNeighbourTest` | Protocol: a new item, `Storage`; one more ping on Wi-Fi when a digest is due and the peer has been silent for 30 s |
| [P7](p7-stock-client-lacks-a-message-while-marked.md) | After a restart, a stock client lacks a message for as long as one of its own is unsent | fixed | `StockGapTest.anUnsentMessageHidesNoLateOneAfterARestart`, and the real clients' test of [H9](h9-bot-misses-a-late-message.md) | None beyond that of H9 |
| [P8](p8-restored-message-loses-its-mark.md) | A host said "left this device" or "reached home" of an event that no other node could show | fixed | `BackupIT.aRestoredMessageThatNeverLeftItsNodeIsStillSaidNotToHave`, `BrowserKeyTest.anEventThatCameFromAnotherNodeAndStillWaitsIsNotSaidToHaveLeft` | A restore into a running node writes a second file, `restored-unsent.events` |
| [P9](p9-wifi-mesh-chatters.md) | On Wi-Fi with no multicast and no gateway, 100 phones chatter when silent, and miss the 1 s promise | **fixed in the simulator; not run again on processes** | `NeighbourhoodTest.aCrowdThatIsOneGroupHardlyChangesItsPeers`, `HarshLinksTest.aHundredPhonesOnWifiWithoutMulticastGetLongerMessagesInTime` | Protocol: an announcement's padding now holds numbers; two groups that heard each other's announcements but could not connect may take some minutes to join |
| [P10](p10-traffic-under-light-talk.md) | At one message a second or fewer, traffic on Wi-Fi exceeds three times the message bytes | **open** | `SparseTalkTest.aHundredPhonesOnWifiKeepWithinThreeTimesTheTalkAtTwoMessagesASecond`; expected to fail: `SparseTalkTest.aHundredPhonesOnWifiKeepWithinThreeTimesTheTalkAtOneMessageInFiveSeconds` | None measured |
| [P20](p20-move-takes-over-six-seconds.md) | A page could take 6.5 s to leave a dead host, and 6 s is promised | fixed | `roaming.test.ts`: "a gateway that loses power … is left within 6 s" | A visible page probes its host every 2 s, and not every 3 s |
| [P21](p21-waiting-event-called-home.md) | The home server said "reached home" of a browser's event that it could not show | fixed | `CustodyTest.anUploadHasNotReachedHomeWhileItWaitsThereForItsNeeds` | None measured |
| [P22](p22-restored-host-forgets-its-correction.md) | A host that was restored from a backup forgot that its clock was wrong | fixed | `RoamingOrderTest.aGatewayThatIsRestoredFromABackupKeepsItsCorrection`, `RecoveryTest.aRestoredHostThatIsAloneHasANewGuestWaitAsItsOwnUserDoes` | One more note in the store; at a restored host that is alone, a new guest waits for the same minute as the others |
| [P24](p24-marks-dropped-after-a-reading.md) | After a restart, a stock client marked only the last of the unsent messages that it had read again | fixed | `StockGapTest.everyUnsentMessageThatIsReadAfterARestartIsMarked` | None measured |
| [P25](p25-ban-before-its-tip.md) | A ban that came before the last message that it kept withdrew the earlier ones until then | fixed | `PlacingTest.norDoesItMeanwhileWithdrawTheTalkThatLeadsToItsTip`, `aNodeThatIsBehindShowsAtEachStepJustWhatTheBanKeeps`, and `Promises.bansHideNothingMeanwhile` in `ConvergenceTest` | That of [R81](r81-ban-is-inexact-until-its-tips-come.md) |
| [P26](p26-guests-fork-in-a-steady-catch-up.md) | A host with an old store forked its guests' chains while their events were still coming back | fixed | `HostedTest.itLastsLongerWhileWhatAnOldStoreLacksKeepsComingBack`, `butNotBeyondTheBound` | After an old store, a guest's first message in a room can be refused for 150 s instead of 60 |
| [P30](p30-restored-node-adds-a-slow-clocks-error.md) | A node that was restored from a backup added a slow sender's error to a room's clock | no fix exists | `LostRoomClockTest`; in `WrongClocksTest`, `norDoesAPhoneFromABackupSoTalkAcrossASplitStandsInTurn`, `itDoesNotFollowLastSpeakersWhoAreAllEquallySlow`, `norOneSlowSpeakersInARoomThatIsAhead` and those between them; the limit: `LostRoomClockTest.slowSpeakersWhomNobodyWithinReachHadOnTimePutItAheadByTheirError` | Protocol: two new extensions, which earlier versions skip; about 80 bytes for each neighbour that is asked; after a restore, the first message in a room waits for the answer, which takes a second and a round trip, or eight round trips if none comes, within the usual bound; one more note in the store for a room with a doubtful event |
| [P31](p31-restored-alone-after-a-jump.md) | A node from a backup that stays alone can put new messages before their senders' earlier ones | no fix exists | `WrongClocksTest.ifNobodyComesInThatMinuteItsNewMessageIsOrderedFirstEverywhere`, of the limit | None measured |
| [P32](p32-refusal-after-a-crash-at-a-confirmation.md) | A recovering node that crashed just as it confirmed a message refused its user again | fixed | `RecoveryTest.norAfterACrashJustAsItsMessageIsConfirmed` | None measured |
| [P33](p33-carried-message-is-called-unsent.md) | A message that a browser has carried to another host was called unsent there | fixed | `CustodyTest.aMessageThatABrowserHasCarriedIsNotSaidToBeOnlyOnItsNewHost` | None measured |
| [P34](p34-hall-falls-apart-behind-a-full-gateway.md) | On guest Wi-Fi, a hall whose only gateway is full can fall into islands for minutes | fixed | `FailingNeighbourTest.phonesOnGuestWifiTalkPastAGatewayThatIsWipedAndThenFull`; `HostileItemsTest.aTrueClaimStandsThoughThePeerAsksForItsOwnEvents` | None |
| [P35](p35-restore-calls-carried-messages-unsent.md) | After `harbor restore`, a message that was made on another node was called unsent | fixed | `BackupIT.aRestoredMessageThatABrowserHadCarriedToTheNodeIsNotCalledUnsent`, `norIsOneFromTheBackupOfAnotherNode` | A restore into a node's folder may write a third file, `restored-carried.events` |
| [P36](p36-salvaged-message-is-said-to-have-left.md) | After a damaged store was salvaged, a host said "left this device" of a message that no other node had held | fixed | `BackupIT.messagesThatNeverLeftADamagedStoreAreGotOutOfIt`, `SalvageTest.theRecordsOfOwnEventsAreNeverSaidToBeWholeIfOneIsLost` | If the damage has hit the records of own events, the node counts other salvaged events as on their way until it has receipts for them |
| [P37](p37-gateway-forgets-what-the-home-server-has.md) | A gateway that had lost its disk said that it had caught up, though the home server had told it of far more | fixed | `RecoveryTest.aNewPhoneDoesNotMakeAWipedGatewayForgetWhatTheHomeServerHas`, and the five that follow it | One more note in the store during a recovery; a node that is cut off in that state says that it is catching up until it can prove that it has the rest, which in a busy venue takes the internet, and after a lost disk its bans wait for 15 minutes, as they do when it is alone |
| [P38](p38-slow-talk-keeps-a-restored-node-catching-up.md) | A restored node said that it was catching up for as long as people with a slow clock talked | fixed | `LostRoomClockTest.slowClocksThatGoOnTalkingDoNotKeepItCatchingUp` | A doubt that arises over a minute after a room's clock was found to be lost no longer makes messages wait |
| [P39](p39-salvage-trusts-a-broken-log.md) | After one bad sector in the log, a salvaged message was still said to have left | fixed | `SalvageTest.norIfASectorOfTheLogIsLost` | As for [P36](p36-salvaged-message-is-said-to-have-left.md), also where the log is broken |
| [P40](p40-imported-message-is-said-to-have-left.md) | A message that came back in `venue.events` was said to have left | fixed | `CustodyTest.aMessageThatCameInTheVenuesFileHasNotLeftUntilANodeSaysSo` | One note in the store for each post that is imported |
| [P41](p41-salvage-into-another-node.md) | A salvage into another node called a delivered message unsent | fixed | `BackupIT.norIsOneFromTheBackupOfAnotherNode`, `aGuestsUnsentMessageIsMarkedAgainIfTheStoreIsTheGatewaysOwn` | One small file in the store's folder |
| [P46](p46-full-node-says-only-on-this-device.md) | A full node says "only on this device" of messages that have left | fixed | `CustodyTest.aFullNodeSaysThatAMessageHasLeftOnceItHas`, and the two that follow it | One byte in `keys/order` for each event at the peak of what was unsent |
| [ph1](ph1-late-branch-is-never-cited.md) | A window passed for whole without the other side of a split | fixed | `BranchesTest`, `ProvedWindowTest.theOtherSideOfASplitIsMissedHoweverOldItsLastWordIs` and the one after it | four bytes in a message that cites a branch. After a split into many parts, a window can need a keeper's word, as over a rush |
| [ph2](ph2-members-phone-stops-fetching.md) | A member's phone stopped fetching her room for good | fixed | `EvictionTest.aMemberGoesOnFetchingThoughAKickIsTheLatestEventAboutHer`, `anOrganiserGoesOnFetchingThoughSomeoneWhoMissedHerJoinRemovedHer` | someone who has joined again after a kick is told of up to 64 more events with her memberships |
| [ph3](ph3-deleted-text-comes-back.md) | A deleted text came back on a phone, and was never erased there | fixed | `FormerRoomTest` | what stays of a former room can grow, by the later talk of those who edit or delete something in it, and by its acts of moderation |
| [ph4](ph4-standing-file-is-called-deleted.md) | A phone called a file deleted whose message stood | fixed | `FileErasureTest.aFileThatWasForwardedBeforeARestartIsNeverCalledDeleted` and the one after it | just after a start, the reader of a deleted file waits for the pass through the history before she is refused |
| [pl1](pl1-sparse-hall-has-no-way-for-a-query.md) | Among a few phones, queries found no way to a server or to another member | fixed | `StrangersTest` | Where no server answers, a partial phone with up to seven peers floods a comparison of each room after a possible loss, at most once in two minutes |
| [pl2](pl2-orphans-block-their-own-fetch.md) | Fetched events waited 90 s for an enrolment that nobody asked for any more | fixed | `RetentionTest.aNodeThatKnowsOfTheOverdraftFetchesWhatABanKeeps`, on seed 1 | One request every 10 s while a sweep waits for nothing else |
| [pl3](pl3-one-event-over-a-faint-link.md) | One event never crossed a faint link in silence | fixed | `FuzzTest.whatOnceFailed`, with `one-faint-link` | A second copy of a request that has failed twice, while nobody talks |
| [pl4](pl4-request-is-skipped-after-a-brief-absence.md) | A phone that had been off the Wi-Fi for seconds waited half a minute for what it had missed | fixed | `BriefAbsenceTest`, `ProcessesIT.eachStepDoesToARealProcessWhatItSays` | On an idle Wi-Fi connection, an event that really was on its way may come twice |
| [pl5](pl5-matching-phones-all-lack-the-same.md) | A few phones whose stores matched stopped looking for what they all lacked | fixed | `StrangersTest.aSingleMessageReachesEveryMember`, on those seeds | A phone that has once been partial, or has heard a loss alert among a few, sweeps each of its rooms at least every ten minutes until it restarts |
| [pl6](pl6-nothing-asks-again.md) | An event that was given up, or whose source kept silent, was not asked for again | fixed | `UnnoticedLossTest.butOneDoesOnceThoseAreGivenUpThoughNoOtherDigestComes`, `SilentSourceTest` | One more sweep of the store after a want has been given up, if a digest had counted more |
| [pl7](pl7-join-of-a-room-out-of-reach.md) | A room whose creation nobody in reach holds cannot be joined | open | Expected to fail: `OpenSeedsTest.aRoomThatThePhoneHasNeverSeenIsJoinedInTime`; `FuzzTest`, seed 90, as a known miss | None |
| [pq1](pq1-a-failed-push-stops-its-room.md) | A push that could not be made stopped all later ones of its room | fixed | `NotifierTest.aPushThatCannotBeMadeStopsNoLaterOneOfItsRoom` | None |
| [pq2](pq2-a-waiting-push-and-a-rooms-tags-were-dropped.md) | A waiting push, a room's tags and a follower's new name were dropped | fixed | `NotifierTest.aDeletedMessageDoesNotTakeAnEarlierOnesWaitingPushAlong`, `OwnDataTest.aRoomsTagsComeAgainAfterANewJoin`, `aStreamGivesHerNewNameInARoomThatSheOnlyFollows` | Up to eight references for each waiting push |
| [pq3](pq3-erased-text-is-served-from-memory.md) | A server gave other nodes a text that it had erased | fixed | `FileErasureTest.aServerGivesNobodyFromMemoryWhatItHasErased` | None |
| [R1 (M2)](r1-m2-invitation-to-no-room.md) | An invitation to something that is no room stopped nodes, and broke the invitee's sync for good | fixed | `VoidRoomTest.anInvitationToWhatIsNoRoomCostsTheInviteeNothing`, `ReadersTest` | None measured |
| [R3](r3-proof-of-an-overdraft-fails.md) | The proof of an overdraft could fail for ever, so that two nodes differed for good | fixed | `HeldUpTalkTest.aGatewayLearnsOfAnOverdraftThoughItHoldsAnEventWithTheHintOfOneInTheProof`, `HeldUpTalkTest.aGatewayLearnsOfAnOverdraftThoughNobodyElseHoldsItsEventWithThatHint` | Every fourth pass over a proof sends its events, up to an allowance, where the others send only their hints |
| [R4](r4-one-badge-holds-up-talk.md) | One badge could hold up everybody's talk on Bluetooth for 20 minutes | fixed | `HeldUpTalkTest.talkIsNotHeldUpByAFloodThatEndsInTheFarFuture` and the three cases after it, `PlacingTest.aBanDoesNotWaitForWhatItsCutKeeps`, `FarTimesTest` | A change of protocol; an author who must pass a hostile far event signs one more event of about 115 bytes, and names up to 12 ids; 12 hostile badges can take a room's last time, where it took 13 and all their allowances |
| [R7 (W5)](r7-w5-forged-urgent-announcements.md) | A room's moderator, or a revoked organiser's badge, could forge urgent announcements and the address on door signs | fixed | `AnnouncementsTest.inAnOrganisersRoomOnlyAnOrganiserSpeaksForTheVenue`, `ModerationTest.aSessionsModeratorCannotTurnItIntoTheAnnouncements`, `ModerationTest.anOrganisersRoomStaysOfficialOnlyIfTheRevocationKeepsIt` | A change of protocol: in an organiser's room, an attendee can no longer give five settings or make a pin urgent, whatever their level |
| [R9](r9-seventeen-chains.md) | With 17 devices in a room, a kick or a ban withdrew all that its subject had said | fixed | `LimitsTest.aRemovalKeepsWhatTheModeratorHadSeenOfAHundredDevices`, `LimitsTest.aThousandForksCostTheModeratorLittleAndHideNeitherTheJoinNorAnotherDevice` | Banning a subject with over 125 chains takes a 32nd of what an attendee may still sign, where it took a 120th |
| [R20](r20-what-an-overdraft-still-voids.md) | An overdraft still undoes those of its own badge's deletions and bans that nobody retains | partly fixed | `KeepTest.aModeratorCannotUndoHerBanAndHerDeletionByOverdrawing`; the limit, with no server: `RetentionTest.aModeratorCanUndoADeletionOfHersThatNobodyRetains` and `aThirdFlooderExceedsTheBudgetOfTheModeratorWhoBannedThem` | An overdraft can cost each disk 1 MiB more for each gateway |
| [R21](r21-limits-of-32.md) | Whoever was removed or demoted 33 times lost what they had said before the first | fixed | `LimitsTest.talkAndGuestsSurviveAnyNumberOfKicksThatHadSeenThem`, `LimitsTest.talkSurvivesAnyNumberOfDemotionsThatHadSeenIt` | None measured |
| [R40](r40-raised-default-is-not-granted.md) | A user whose entry was removed while the default level was raised elsewhere could not use the new default | fixed | `ConcurrentLevelsTest.whoeverLosesAnEntryWhileTheDefaultIsRaisedCanUseTheNewDefault` and the five cases after it; `HonestAuthor.hasLevelFor` in every random history | A change of protocol; such a user's events name two more ids |
| [R60](r60-two-overdrafts-void-a-kicks-cut.md) | A kicked inviter and the moderator who kicked him could erase his guest's talk by both overdrawing | fixed | `RetentionTest.aKickStillKeepsAnInvitationOnceItsAuthorAndItsSubjectHaveBothOverdrawn` | A kick or a demotion of someone who has invited, deleted or moderated has more tips, of 20 bytes each, as a ban has |
| [R61](r61-overruled-change-unmutes.md) | A change of levels that built on an overruled one could undo somebody else's demotion | fixed | `ConcurrentLevelsTest.aChangeThatBuildsOnAnOverruledOneUnmutesNobody` | None measured |
| [R62](r62-old-right-with-a-new-level.md) | A user could pair a new level with a right as it was before a raise | fixed | `ConcurrentLevelsTest.aNewModeratorCannotNameTheLevelsFromBeforeARightWasRaised` | None measured |
| [R63](r63-demotion-hidden-behind-another.md) | A demoted admin could use his old level by hiding the demotion behind one of his own | fixed | `ConcurrentLevelsTest.aDemotedAdminCannotHideHisDemotionBehindOneOfHisOwn` | None measured |
| [R64](r64-retained-events-reset-a-room.md) | Two hostile badges could make every node read a large room again, thousands of times | fixed | `RetentionTest.messagesThatAnAccompliceRetainsOneByOneDoNotEachResetTheRoom` and the two cases after it; `OverdraftTest` checks that readers hear of every verdict that changes | About 40 bytes of memory for each event that is judged without an overdrawn badge's event |
| [R65](r65-second-badge-on-one-device.md) | Two nodes could differ on a venue's setting if its device was enrolled with two badges | fixed | `AnnouncementsTest.aSettingCountsOnceItsDeviceIsAlsoEnrolledWithAnOrganisersBadge` | None measured |
| [R66](r66-restore-drops-retained-events.md) | A restore into a node dropped the events of an overdrawn badge that others rely on | fixed | `ImporterTest.aGuestsTalkIsRestoredThoughHerInvitersFloodComesBeforeHerInvitation` | An import offers each event of an overdrawn badge twice |
| [R67](r67-upgrade-restores-undone-demotions.md) | An upgrade withdrew what someone did while an older Harbor had wrongly undone their demotion | fixed | `ConcurrentLevelsTest.whatAModeratorDidWhileAnOlderHarborHadUndoneHisDemotionStays`, `itStaysWhenACreatorWhoHasSeenNothingAddsAnAdmin`, `aNewDemotionBindsHimWhateverIsSignedInTheOlderForm` | Every new change of levels holds two tables (12 bytes more, and 2 to 5 for each listed user); a demotion that an older Harbor undid stays undone, as it was shown, until someone repeats it |
| [R68](r68-retention-can-fill-a-heap.md) | What many hostile badges retained for one another could fill a phone's heap | fixed | `RetentionTest.aRetainedEventThatACutKeepsTakesUnder80BytesOfMemory`, `anIdThatIsRetainedAndNeverSentTakesNoMore` | None measured; the bounds of `CostFuzzTest` are unchanged |
| [R70](r70-overdraft-voids-a-lowered-right.md) | An admin who had lowered a right could erase other people's messages by overdrawing | fixed | `RetentionTest.anAdminWhoLoweredTheRightToPostCannotEraseWhatWasThenSaid` | 20 bytes more in a post that names levels in `after`; schema 9, which changes no table and lists the citations again |
| [R71](r71-talk-waits-for-an-overdrafts-proof.md) | Two hostile badges, of which one overdraws, can make a room's talk wait for the proof of that overdraft | **open** | `AllowanceTest.talkDoesNotWaitForAnOverdraftThatAnAccompliceHasUsedToGoFar` (expected to fail) | None measured |
| [R72](r72-struck-raise-still-binds.md) | A raised right that had been struck still had honest users refused | fixed | `ConcurrentLevelsTest.aRaiseThatIsStruckDoesNotBindWhoeverWasPromotedOnTopOfIt` | A change of protocol |
| [R80](r80-one-overdraft-holds-up-talk.md) | One badge could lead a room's time far and then overdraw, and talk waited for the proof of that | fixed | `AllowanceTest.talkDoesNotWaitForTheOverdraftOfABadgeThatHadLedItFar` | 20 bytes more in a post that names time credits; no change of the rules |
| [R81](r81-ban-is-inexact-until-its-tips-come.md) | Until a ban's tips had come, backdated talk was shown, and a busy moderator's early deletions were not | fixed | `PlacingTest.aBanStopsBackdatedTalkBeforeItsTipHasCome` and the five cases after it, and `Promises.doesNotGetRoundABan`, which has no exception again | A ban takes 20 bytes for each event of its subject, up to 2.6 kB. An attendee's allowance then holds 103 bans of users with 20 messages, or 60 of users with 300; an organiser's holds about 265 of the latter. No format changes |
| [R82](r82-level-lost-without-a-demotion.md) | A change of levels could lower a user without demoting them, so they kept powers that the levels did not list | fixed | `ConcurrentLevelsTest.aFalseBaseTakesNoLevelAwayWithoutADemotion` and the three cases after it, and `Promises.isTakenAwayOnlyByADemotion` in `ConvergenceTest` | A change of protocol: of two promotions of one user that were made at the same time, the higher holds, where the later did. Histories that `6803a93` wrote keep their verdicts |
| [R83](r83-ban-of-a-heavy-talker-hides-a-few-events.md) | A node that was far behind hid a few events of a banned heavy talker, and after a lost disk for good | partly fixed | `HeldUpTalkTest.aHallThatGetsABanBeforeItsSubjectsTalkHidesNoneOfThatMeanwhile`, `ListedSanctionsTest`, `BrowserKeyTest.aBrowserBringsItsHostsListsAlongWithItsBanOfAHeavyTalker`, `KeepTest.soIsABanThatOvertookTheTalkOfAGatewayWhichThenLostItsDisk`; the limit: `ListedSanctionsTest.aBanOfMoreHidesSomeOnANodeThatIsBehindUntilItCatchesUp` | A ban, kick or mute of a heavy talker waits for 10 bytes of each message, 48 kB at most, and so does every phone that opens the room. If the talk that an act names is lost, its subject can have up to 128 backdated events restored in the 15 minutes after it |
| [R84](r84-made-up-default-in-force.md) | A hostile admin could put levels in force that nobody could use | fixed | `ConcurrentLevelsTest.theOlderFormPutsNoMadeUpDefaultInForceThatNobodyCouldCite` | A change of protocol that only a modified client can meet. Histories that `6803a93` wrote keep their verdicts |
| [R85](r85-talk-goes-behind-a-backlog.md) | Talk that came just after a ban, or in a burst, waited for the whole of a backlog | fixed | `HeldUpTalkTest.aModeratorsTalkDoesNotGoBehindABacklogForTheSizeOfHerBan`, `norDoesTheLastOfADozenMessagesThatComeAtOnce` | Such talk ends its parcel early, which takes a few more spare shares |
| [R86](r86-bans-tips-crowd-out-its-needs.md) | A browser's ban could wait at its next host, since its tips had crowded out its subject's join | fixed | `BrowserKeyTest.theManyTipsOfABanDoNotCrowdOutWhatItWaitsFor` | None |
| [R87](r87-upgrade-from-a-merging-build.md) | An upgrade from a build of schema 6 to 8 can undo one of two concurrent changes of levels | no fix exists | none, since no release is affected | None |
| [R88](r88-moderators-talk-waits-after-several-bans.md) | After bans of heavy talkers, the moderator's next message waited for a whole backlog | fixed | `HeldUpTalkTest.norDoesAModeratorsAfterSheHasBannedSeveralHeavyTalkers`, `norIsItLeftOutBecauseTheBacklogHasFilledTheLine`, `aBanDoesNotWaitForABacklogThatEndsInItsSubjectsJoin` | A hostile badge can send 64 kB of bans at once as talk, where it could send 16 kB. Under such a flood, 90% of other talk took 5 s at most, where it took 2 to 5 s |
| [R89](r89-revocation-waits-for-a-lost-event.md) | A revocation did nothing on a node that lacked one of the events that it keeps | fixed | `VenueCommandTest.aRevocationBringsAlongWhatOnlyThatNodeHolds`, `HostingTest.soDoesOneWhoseRevocationKeepsAnEventThatTheHostLacks` | `venue.events` also holds those events that a revocation needs and that had not reached the home server, so it can hold talk of private rooms. No rule and no format changes |
| [R90](r90-kept-lists-hold-up-talk-on-a-stream.md) | A few bans of heavy talkers held up everybody's talk on a thin uplink | fixed | `HeldUpTalkTest.theListsOfSeveralBansCrossAThinUplinkOnceAndBehindTalk` †, `aNewPhoneGetsTheListsThatTalkWaitsForOnceAndAheadOfTheBacklog` † | A list that its asker has dropped is sent again only after 10 s. Once the levels have changed, a new phone waits for the lists of earlier bans for as long as its line takes to carry them |
| [R100](r100-digest-misses-deletions-and-revocations.md) | Two nodes gave the same state digest for different states | fixed | `VenueTest.theDigestTellsWhetherARevocationHasArrived`, `theDigestTellsWhetherTheTopicHasBeenDeleted` † | The digest of a room with a deleted setting or a revoked member differs from that of an older build |
| [R101](r101-stream-serves-a-tour-behind-the-backlog.md) | On a thin uplink, a new phone that joined a room late waited over a minute for its newest talk | fixed | `HeldUpTalkTest.aNewPhoneThatJoinsLateGetsTheNewestTalkAheadOfTheBacklog` | None measured |
| [R102](r102-second-stream-to-the-home-server.md) | A busy node could open a second stream to the home server, and keep both | fixed | `HomeDiallerTest.aCallWhileAStreamIsOpenDoesNothing` | None measured |
| [R103](r103-late-deletion-is-withdrawn.md) | A message showed again if its author deleted it just after her kick | partly fixed | `UnwitnessedTalkTest.anAuthorsDeletionCountsWheneverItWasMadeAndIsNoLineOfTheRoom`, `KeepTest.aDeletionOfWhatTheCutKeepsCountsUnlessAFinderMayHaveMadeIt`, `RestoreTest.nobodyGetsAVoiceThroughTheReasonOfALateDeletion`; the limit: `UnwitnessedTalkTest.aLostDeviceDeletesOnlyWhatItsRevocationDoesNotKeep` | With a modified client, someone who was kicked can still delete up to 256 of her own messages at each server |
| [R104](r104-invitee-cannot-read-a-racing-message.md) | An invitee could not read a private message whose writer had not seen the invitation | fixed, if the writer's device comes back | `LateKeysTest.anInviteeReadsALaterMessageWhoseWriterHadNotHeardOfTheInvitation`, `WhoReadsTest`, `PrivateTalkIT.aBrowserGivesAnInviteeTheKeyOfAPostThatRacedHerInvitation` | One key share for each post that raced an invitation. Each has the room's clients read it again |
| [RE2](re2-purge-rests-after-a-restart.md) | After a restart, deleted text stayed far beyond `--erase-after` | fixed | `NodeStartTest` | None |
| [re5](re5-link-is-released-unasked.md) | A message was shown before its sender's earlier ones, which were only slow | partly fixed | `SlowLinkTest`; the limit: `ifNobodyInReachHasItLaterTalkShowsFirstAndTheOrderEndsRight` | Up to eight requests on each link, and six sweeps of the room, before a release |
| [RG1](rg1-gates-missed-since-the-fixes-to-sync.md) | After the fixes to sync, seven of the lab's gates missed a limit | fixed | `StrangerTest`, `StrainedConnectionsTest`, `BasinTest`, `RushTest`, `OverloadedConnectionsTest`, `StrangersReceiptsTest` | See each cause |
| [RG11](rg11-stretched-connection-in-a-pocket.md) | A connection that a walk had stretched doubled a silent floor's traffic | fixed | `BluetoothTest.soDoesAPhoneThatScansLittleButMuchLater`, `ExtrasTest.aFloorWithWalkersAndPocketsFallsQuiet`, `ExtrasTest.soItDoesIfPhonesStartWithOnlyTheirOwnRooms` † | Two groups that only such connections join can be left with fewer of them. A sound spare connection to a phone that seldom advertises may be closed and dialled anew |
| [RG12](rg12-silent-hall-checks-every-badge.md) | In a silent hall every phone challenged all its peers at once, every three minutes | fixed | `FuzzTest.randomVenuesKeepEveryPromise`, seed 62 | A phone with 20 peers asks each every ten minutes. If a stranger takes over one address among so many, it is found that much later. The first failure still has all the others asked at once |
| [RG13](rg13-heavy-talk-jams-its-own-subscriptions.md) | When heavy talk set in, copies of other rooms held up the subscriptions that would end them | partly fixed | `BasinTest`, with three known misses | A child that does need every room gets those of the first three round trips late, by name. A node sends each peer one more stand when heavy talk begins and when it ends. Flooded sweeps wait until five minutes after heavy talk. On lossy connections a keeper is first asked about 8 s later, if a relay has had news to give |
| [RG14](rg14-gateway-sweeps-phones-that-are-behind.md) | On a full channel a gateway swept every phone that was behind | fixed | `OverloadedConnectionsTest.atTwiceTheCapacityDeliveryKeepsHalfItsBestRate` | While the channel is full, what only such a phone holds reaches the server by the phone's own pushes, offers and sweeps. A node on Wi-Fi whose last frame showed a queue sends no spare copies until it hears again, or for a minute |
| [RG15](rg15-edge-of-a-room-misses-a-rush.md) | In a crowd of under 100, phones at the edge of their hub's range fetched a rush event by event | fixed | `RushTest` | Such a room may keep one more hub. `hall` took 2.4 to 2.7 times the message bytes on three seeds, where it took 2.2 to 2.3 |
| [RG16](rg16-talk-stops-at-a-new-parent.md) | A walker's message stopped at her new parent | fixed | `NewChildTest`, `AcceptanceTest` (`small-rooms`) | One more name for such a message |
| [RG17](rg17-one-hall-is-flooded-through-each-peer.md) | A phone flooded the same hall once through each of its peers | partly fixed | `ExtrasTest.venuesWithAllExtrasKeepEveryPromise`, seed 4 | If an answer from beyond such a peer comes too late by the longer way, it is missed until the next flood |
| [RG18](rg18-a-parent-at-the-edge-of-range.md) | A phone kept a parent at the very edge of its range | fixed | `LaggingParentTest`, `SummitRadiosIT.bothCatchUpWithinTheirScenariosOwnLimits` † | A jam that lasts over 8 s can move a phone to a longer path for two minutes |
| [rs1](rs1-jam-before-a-word.md) | 500 phones that did not know each other jammed the channel before anyone spoke | partly fixed | `AcceptanceTest` (`keynote`, `keynote-narrow`, `keynote-hall`), `CrowdOfStrangersTest` | See [the roster](../a-coded-roster.md) |
| [rs2](rs2-everyone-asks-who-is.md) | Everyone in earshot asked for the same enrolment | fixed | `CrowdOfStrangersTest.thoseWhoOverhearAStrangerDoNotAllAskWhoItIs` | In a crowd of over 45, a leaf that lacks many enrolments waits up to about three round trips before it asks |
| [rs3](rs3-parcel-closed-too-soon.md) | On a connection, a parcel was given up while its lost share was still queued | fixed | `QueuedShareTest` | A parcel that its sender has really dropped is given up after 50 s, and not after about 14 |
| [rs4](rs4-wide-count-hides-a-gap.md) | A wider count replaced a narrower one that still showed a gap | fixed | `FuzzTest.whatOnceFailed`, with `wider-count-hides-a-gap` | None |
| [rs5](rs5-a-trickle-sets-a-whole-crowd-sweeping.md) | A slow catch-up set a whole crowd sweeping at once, and a narrow channel never recovered | fixed | `TrickleTest.soDoesOneThatHasSinceFoundItselfAmongStrangers`, `RollCallTest` †, `AcceptanceTest` (`keynote-narrow`) | In its first minute among strangers, a leaf lets a hub dole catch-up out slowly. A leaf that has lost a part of the roll call sends up to 2 kB of names, at most twice in two minutes |
| [rs6](rs6-enrolments-spend-the-reserve-before-a-rush.md) | A crowd's enrolments spent the reserve for answers, so its rush ended without parcels | fixed | `RosterTest`, `CrowdOfStrangersTest` | See [the roster](../a-coded-roster.md) |
| [rtl1](rtl1-a-name-turns-a-sentence-round.md) | An English sentence that began with an Arabic name ran from right to left | fixed | `text.test.ts` | None |
| [ru1](ru1-venue-ban-from-a-phone.md) | A ban from the venue on a phone undid its subject's acts in the rooms that the phone lacked | fixed | `CutGuardTest.aPartialPhoneSendsToAServerWhatSpansRoomsThatItLacksEvenAfterARestart` | On a phone that holds only its own rooms, an act on the whole venue needs a server among its neighbours, and is refused if its subject has something to lose in other rooms |
| [ru2](ru2-phone-moderates-while-fetching.md) | A phone banned in a room that it had yet to fetch, or made it private | fixed | `CutGuardTest.aPhoneThatHasJustJoinedFetchesTheRoomFirst`, `BackfillTest.aStrangersCopyUnlocksNoBan` | With no server near, a partial phone's ban waits for a keeper's answer |
| [RU4](ru4-corrected-clock-erases-at-once.md) | A corrected clock erased at once | fixed | `ErasureTest.aCorrectedClockShortensNoDay`, `aDayWithThePowerOffCountsOnceOthersBearTheClockOut` | A node that nobody can tell the time does not count the hours for which its machine was off, so it erases that much later. One small write an hour while an erasure waits |
| [RU5](ru5-venue-ban-cancels-deletions.md) | A ban from the venue cancelled its subject's own deletions | fixed | `ErasureTest.aBanFromTheVenueCancelsNoneOfItsSubjectsOwnDeletions` | None |
| [RU6](ru6-erased-text-is-never-fetched-again.md) | A text that a node had erased was never fetched again | fixed | `ErasureTest.aTextThatWasErasedHereIsSoughtOnceItsDeletionIsRejected` | About 50 bytes on the disk for each stub. A store that has ever had an order is read through once, at its first start |
| [ru7](ru7-slow-mode-ends-at-any-act.md) | Slow mode was reset by a leave and a join | fixed | `PostingLimitsTest.slowModeOutlastsALeaveAndAJoin` | A post in slow mode reads up to 256 of its author's events |
| [st1](st1-downloads-kill-the-server.md) | Many downloads of one file killed the server | fixed | `FileServingIT.fourHundredReadersOfOneLargeFileAllGetItFromASmallHeap` | A download has no `ETag`. Downloads count against a guest's 128 requests |
| [st2](st2-a-join-in-a-private-room-freezes-the-server.md) | Each join in a private room of 150 froze its server for 13 s | fixed | `LateKeysTest.toFindThatNoMemberOwesAKeyTakesReadsInProportionToTheRoom` | A node keeps in memory whom each share invites, and which shares each of its granters has written under |
| [st3](st3-crowd-never-gets-the-file.md) | When 100 people tapped the slides, nobody got them | fixed | `FileServingIT.fourHundredReadersOfOneLargeFileAllGetItFromASmallHeap` | None measured |
| [st4](st4-reports-spend-a-badge.md) | Reporting 17 messages ended the reporter's badge | fixed | `ReportTest.manyReportsToManyOrganisersLeaveTheReporterHerVoice` | Someone who has used half of her allowance reports to four organisers at first, and not to all |
| [st6](st6-small-picture-takes-the-readers-memory.md) | A picture of 60 kB took 700 MB in each reader's browser | fixed | `FileSendingIT.aPictureOfTooManyPixelsCanOnlyBeSavedAndOddFilesGoWhole`, `ExportTest.aPictureOfTooManyPixelsIsInTheArchiveButIsNotShown` | A stock client's photo of over 16.7 million pixels can only be saved |
| [st7](st7-one-badge-stops-all-fetching.md) | One badge stopped all fetching of files at a server | fixed | `FileTransferTest.oneReadersSearchesForMadeUpFilesStopNobodyElses` | None measured |
| [st8](st8-upload-cut-by-the-idle-timer.md) | An upload got only what was left of its connection's idle minute | fixed | `ConnectionTest.anUploadHasAsLongAsItKeepsComingButNotIfItTrickles` | An upload at 4 kbit/s can hold its connection until the server needs that |
| [st9](st9-a-small-workbook-takes-all-memory.md) | A small workbook took all of `venue make`'s memory | fixed | `HostileWorkbookTest` | A workbook is unpacked twice |
| [ST10](st10-archive-decrypts-again.md) | The archive decrypted a file again for each message that named it | fixed | none of its own, since only the time differs. `ExportTest` covers the copying | None |
| [st11](st11-welcomes-spend-a-badge.md) | 157 short messages in a private room that was filling ended their writer's badge | fixed | `LateKeysTest.aRoomThatFillsKeepsOneEpoch`, `inviteesWhoSignInOnlyAsTheyJoinCostSharesInProportionToTheirNumber`, `aLargeRoomsKeysNeverTakeTheLastOfABadge`, `SignInKeysTest.soCanOneInAPrivateRoomAndNoRunReadsAnEarlierOnesTalk` †, `PrivateTalkIT.aBrowserKeepsItsEpochWhenAnInviteeOfALargeRoomSignsIn` | The digest of an audience is made otherwise, so each sealed room gets one new epoch after the upgrade, and the published vectors are new. Stored shares open as before. Someone who has only an eighth of her badge left makes no epoch and no grant in a room of more than 16. Once sign-ins have spent half a badge, a further one at the same host is not announced |
| [sv1](sv1-ban-at-a-home-that-is-behind.md) | A ban at a home server that was behind withdrew delivered talk | fixed | `CutGuardTest.underRandomFaultsFromEveryRole`, `aHomeServerWaitsForWhatAHallOrAnotherHomeServerHasAndTakesTalkMeanwhile`, `aHallThatIsCutOffAgainHoldsABanUpOnlyForAWhile` | A new extension of frames. Each act with a cut waits for a round trip to the farthest server, and up to 7 s for one that has just gone. It costs each server two small datagrams. A stolen gateway can hold up a ban in a room for a minute, and an act on the whole venue for 15, until it is revoked |
| [sv2](sv2-backlog-of-files-never-arrives.md) | When many files waited, none arrived | fixed | `FileTransferTest.aBacklogArrivesFileByFileAndAReaderDoesNotWaitForIt`, `manyReadersOfDifferentPicturesShareAThinLineWithNoRepeats` | A new file is handed over behind the backlog, unless a reader asks for it |
| [sv3](sv3-kill-loses-a-confirmed-file.md) | A kill lost a confirmed file | fixed | `FileCustodyTest.aKillBetweenAMessageAndItsPinLosesNoFile` | A stock client's send of a file waits for its pin. After each start a server, or a phone that has files, reads its history once in the background, 256 events every 25 ms |
| [sv4](sv4-files-beyond-the-quota-are-confirmed.md) | Files beyond the quota were confirmed, and then deleted | fixed | `FileServingIT.ofSixFilesThatAreSentAtOnceOnlyTheOneThatFitsIsConfirmedAndSoIsItsRepeat` | None measured |
| [sv5](sv5-files-do-not-come-back.md) | Files did not come back to a server that had lost its disk | fixed | `FileCustodyTest.aHomeServerThatLostItsDiskGetsItsFilesBack`, `afterAnyFaultsThatLeaveOneCopyEveryHomeServerHasEveryFile`, `withNoHomeServerAGatewayThatLostItsDiskIsOfferedTheFileAgain` | Every home server needs room for all files. A file that nobody in reach has costs 30 bytes on each line to a server every 50 s, and all such files 500 bytes a second at most. A gateway's start costs about 60 bytes for each file on each such line, and a new datagram |
| [sv6](sv6-failover-hides-a-phones-file.md) | A failover hid a phone's file | fixed | `FileCustodyTest.aPhonesFileGoesOnToASecondServerButNotToEveryHall` | With one active home server, each file that a phone hands to it crosses one hall's line |
| [sv7](sv7-one-reset-ends-catch-up.md) | One reset of a connection ended a home server's catch-up | fixed | `SiblingsTest.aResetEndsNoCatchUpButAServerThatStaysAwayDoes` | A server whose sibling dies during its catch-up serves after a minute, and not at once |
| [sv8](sv8-postgres-home-skips-catch-up.md) | A home server on PostgreSQL skipped its catch-up | fixed | `AssemblyTest.aHomeServerOnASharedDatabaseWaitsForTheOthersToo` | A standby of one of several home servers serves a round trip later, or 9.5 s later if the others are down |
| [sv9](sv9-freeze-in-a-commit.md) | A freeze during a commit went unnoticed | fixed | `SiblingsTest.oneThatWakesFromAFreezeCatchesUpAgainFromItsMark`, `whatLayInTheSocketOverAFreezeProvesNothing` | A turn that takes over 5 s counts as a freeze |
| [sv10](sv10-gateway-stays-at-a-full-home.md) | A gateway stayed at a full or revoked home server | fixed | `HomeDiallerTest.aServerThatIsLeftOnPurposeComesLastButIsNotGivenUp`, `CutGuardTest.aGatewayLeavesAFullHomeServerForOneThatHasRoom` | A node that can reach only the full server is offline for 8 s in each minute |
| [sv11](sv11-purge-costs-the-lease.md) | A purge cost the lease, again and again | fixed | `PostgresPurgeTest.theLeaseOutlastsALockOnTheEvents` | One more statement with each renewal |
| [sv12](sv12-backup-fails-while-files-are-sent.md) | `backup` failed while files were being sent | fixed | `FileServingIT.backupsWorkWhileFilesAreHandedOverAndBringThemToARunningNode` | Each file is hashed as it is saved |
| [sv13](sv13-end-on-a-full-disk.md) | The event's end deleted nothing on a tight or full disk | fixed | `ErasureWhenFullTest`, `FullDiskTest.aStoreThatHasFilledItsDiskCanStillEraseAndBeEmptied` | See [sv19](sv19-full-server-erases-nothing.md) |
| [sv14](sv14-purge-keeps-the-text.md) | On PostgreSQL, a purge kept erased text if any transaction was open | fixed | `PostgresPurgeTest.aPurgeWaitsForAnOlderReaderWhoseViewStaysWholeAndForNoWriter` | A purge waits up to 2 s for older transactions, and is repeated if they last |
| [sv15](sv15-damaged-file-hides-the-good-copy.md) | A damaged file on one server hid the good copy | fixed | `FileCustodyTest.aDamagedCopyHidesNoGoodOneAndIsReplaced` | A blob is hashed when a neighbour begins to fetch it, once in 10 s at most |
| [sv16](sv16-one-badge-takes-the-room-for-files.md) | One badge took a server's room for files | fixed | `FileCustodyTest.unsentUploadsAreLimitedAndGiveWayToOtherPeoplesFiles` | A badge with 100 MB of unsent uploads must send some, or wait a day |
| [sv17](sv17-repeat-of-a-sent-file-is-refused.md) | The repeat of a confirmed send was refused if it had a file | fixed | `FileServingIT.aRepeatIsConfirmedAfterAFailoverAndTheStandbyErasesItsFiles` | None measured |
| [sv18](sv18-tight-disk-fetches-for-ever.md) | With under 512 MB free, a node fetched a file for ever | fixed | `FileCustodyTest.aTightDiskStillShowsPicturesAndAFullOneSaysSo` | The cache may take 32 MB of the history's reserve |
| [sv19](sv19-full-server-erases-nothing.md) | A full server erased nothing | partly fixed | `ErasureWhenFullTest`, `ErasurePropertyTest`, `FullDiskTest` | Each SQLite store keeps a file of filler, 1 MiB larger than its log, so about 17 MiB in a busy one |
| [sv20](sv20-standby-keeps-deleted-files.md) | A standby kept deleted files | fixed | `FileServingIT.aRepeatIsConfirmedAfterAFailoverAndTheStandbyErasesItsFiles` | A standby that has files looks their messages up every 20 s, and reads the history before it deletes any |
| [sv21](sv21-gateway-trusts-a-joining-home.md) | A gateway forgot that it was behind once it dialled a home server that was behind too | fixed | `CutGuardTest.aGatewayIsNotMadeLevelByAHomeServerThatIsBehindToo` | A new extension of frames, sent only while a home server is not level. Its gateways and phones say that they are catching up for that time |
| [sv22](sv22-revoke-trusts-a-stuck-office.md) | `venue revoke` trusted an office whose home server was full and behind | fixed | `CutGuardTest.anOfficeIsNotLevelWhileAHomeServerIsFull` | The commands and the desk refuse while any home server is full or behind a gateway. `--force` overrides that for the commands |
| [sv23](sv23-picture-never-crosses-a-thin-line.md) | One picture never crossed a line of 100 kbit/s | fixed | `FileTransferTest.onePictureCrossesAThinLineOnce`, `aBacklogCrossesTheWorstLineAndTalkGoesOn`, `aFileGoesOnFromWhereItsLineBroke`, `FileBacklogIT` | A source that has gone silent on a connection is left after about 17 s, not 3 s. Up to a sixteenth of the heap holds the blocks of downloads that have stalled |
| [T1](t1-longer-delay-stops-wifi.md) | When the delay of connections rose and stayed, messages took up to half an hour on an empty channel | fixed | `UnevenLinksTest.wifiWithoutMulticastGoesOnWhenItsDelayRisesAndStays`, `SharedChannelTest.delayThatIsNoQueueHoldsTheRateDownOnlyForAWhile` † | A real queue that stands for 30 to 60 s although a node holds back is taken for the path, and that node then holds back less |
| [T2](t2-slow-wifi-never-connects.md) | On guest Wi-Fi with a long round trip, some phones never connect to their gateway | fixed | `NeighbourhoodTest.onASlowLinkEveryPhoneFindsItsGatewayAndFindsItAgainAfterARestart`, `NeighbourhoodTest.onASlowLinkPhonesThatOnlyAnnounceThemselvesJoinUp`, `SparseTalkTest.thirtyPhonesThatShareSixteenKilobitsAndWaitFiveSecondsForAnAnswerSettleDown` | Protocol: a spare flag in an answer now says that it declines a proposal; on a slow link a dead peer is noticed up to 30 s later, and a phone without a gateway keeps two peers instead of four |
| [T3](t3-burst-cuts-off-a-side-room.md) | Twenty busy seconds cut a side room off for fifteen minutes | fixed | `BusyVenueTest.aSideRoomIsNotCutOffWhenThePhoneInItsDoorwayTurnsToItsFeeder` | More connections while broadcasts are swamped |
| [T5](t5-backlog-jams-a-slow-uplink.md) | When the internet returned at 100 kbit/s, new talk waited for minutes behind the backlog | fixed | `UnevenLinksTest.newTalkDoesNotWaitBehindTheBacklogOfAThinLine` | Catch-up on a stream starts with 8,000 bytes and doubles each round trip, where it started at 4 Mbit/s; four pings for each window |
| [T6](t6-changeover-jams-the-gateway.md) | In `changeover`, announcements took 30 to 50 s to cross the gateway | fixed | `AcceptanceTest.theChangeoverKeepsItsPromisesForTheFloorAsAWhole` † | Pockets get other rooms' joins later |
| [T7](t7-long-messages-overrun-broadcasts.md) | Long messages overran Android's broadcasts while connections stayed idle | fixed | `BusyVenueTest.longMessagesInThePhonesOwnRoomTakeTheConnections` | A copy for each phone while such talk lasts |
| [T20](t20-listing-not-shown-as-a-gap.md) | Under heavy talk, a phone that had heard a listing of events that it lacked did not say that it was catching up | fixed | `FedPhoneTest.inAFloodAListingOfWhatItLacksIsStillAGap` † | Such a phone may say that it is catching up for events of rooms that it has not joined |
| [ta1](ta1-a-first-private-message-dies-with-its-phone.md) | A first private message that had reached the home server was lost with its writer's phone | fixed in its mark. The message is still lost with that phone | `LateKeysTest.aWriterGivesAnInviteeTheKeyOnHearingOfHerDeviceAndMayThenBeLost`, `KeyMarksTest`, `PrivateTalkIT.aMessageToSomeoneWhoHasNotSignedInIsOnlyInThisBrowserUntilSheHas` | A grant to an invitee who may never join |
| [ta2](ta2-lost-server-strands-a-new-room.md) | One lost server stranded a phone's new room or direct chat | fixed | `PartialPhoneTest.aRestoredServerGetsBackARoomThatOnlyAPhoneHolds` | None of its own |
| [ta3](ta3-gateway-releases-its-own-second-copy.md) | A gateway released the second copy of its own guests' messages, so losing that gateway lost them | fixed | `StrangersReceiptsTest.theSecondCopyOfAGatewaysOwnMessageOutlastsThatGateway`, `soDoesThatOfALoneHomeServersOwnMessage` | Where a server has no other in reach, phones keep their pledges for its guests' talk, up to their bound, and go on offering it |
| [tb1](tb1-an-ended-alarm-comes-back.md) | An ended or corrected alarm came back at a host that was behind | fixed | `urgent.test.ts` | None |
| [tb2](tb2-a-known-device-is-left-out.md) | A private message was sealed without a device that the page had announced | fixed | `PrivateTalkIT.aMemberWhoWasShownGetsTheKeyAtAGatewayThatHasNotHeardOfHerOrHerDevice` | See tb13 |
| [tb3](tb3-a-block-is-forgotten.md) | Blocking someone on a second device unblocked those blocked on the first | fixed | `session.test.ts`, `choices.test.ts` | Each list remembers the last 100 that were taken out |
| [tb4](tb4-an-old-notice-hides-new-alarms.md) | One notice from another hall hid every later urgent announcement | fixed | `urgent.test.ts` | None |
| [tb5](tb5-deleted-words-come-back.md) | A deleted text and an edited message's old words came back at a host that was behind | fixed | `absent.test.ts` | One request every 30 s for each such event that the host lacks |
| [tb5b](tb5b-a-withdrawn-message-comes-back.md) | What a ban has withdrawn shows again at a host that lacks the ban | fixed | `absent.test.ts`, `urgent.test.ts`, `WithdrawnByTest` | One request every 30 s for each such act, and for up to 20 reactions |
| [tb6](tb6-signing-out-strands-a-file.md) | Signing out stranded a file with no warning | fixed | `SignOutIT.theFormWarnsOfAFileThatIsOnlyInTheBrowser` | None |
| [tb7](tb7-six-tabs-jam-the-app.md) | With six tabs open, each message took 40 s | fixed | `session.test.ts` | News takes up to 3 s longer in a fourth tab, until it is touched |
| [tb8](tb8-a-banned-person-gets-the-key.md) | Someone who was banned from the venue got a key from a writer who had seen the ban | fixed | `PrivateTalkIT.someoneSeenBannedFromTheVenueGetsNoKeyAtAGatewayThatHasNotHeardOfIt` | None |
| [tb9](tb9-a-second-invitation-is-never-told.md) | A bot was never told of a second invitation | fixed | `BotTest.isToldOfASecondInvitation` | None |
| [tb10](tb10-a-slow-link-never-settles.md) | With round trips of 3.2 s a page never kept a stream | fixed | `roaming.test.ts` | On a slow link, a host that dies before its first line is left later |
| [tb11](tb11-a-reply-loses-its-own-words.md) | A stock client's reply lost its own words with the quote | fixed | `TimelineTest.aReplyKeepsTheWordsThatDirectlyFollowThatCopy` | None |
| [tb12](tb12-a-host-ends-an-outsiders-alarm.md) | A host that was behind ended the alarm of someone who had left the announcements | fixed | `urgent.test.ts` | None |
| [tb13](tb13-a-seen-member-is-left-out.md) | A private message was sealed without a member whom the page had shown | fixed | `PrivateTalkIT.aMemberWhoWasShownGetsTheKeyAtAGatewayThatHasNotHeardOfHerOrHerDevice` | An audience that has changed comes with up to 64 events more. If a host that is cut off cannot place an invitation, the writer's messages in that room wait until it can |
| [tc1](tc1-desk-retires-blind.md) | A desk that reached no other server revoked a badge as soon as one phone was near | fixed | `CutGuardTest.aPhoneNearbyDoesNotMakeADeskWithNoLineLevel` | A desk that hears no other server retires and erases nobody, unless it is the venue's only one. An organiser can still ban there |
| [tc2](tc2-restore-runs-out-of-memory.md) | `restore` of a large history ran out of memory, and so did the node at each start | fixed | `LargeRestoreIT` | A file of events is read three times, and a salvage needs room on the disk for its events twice |
| [tc3](tc3-keep-nothing-frees-badges.md) | Revoking an organiser's badge with `--keep-nothing` silently brought back every badge that she had revoked | fixed | `VenueCommandTest.keepingNothingUpholdsTheSanctionsThatWereNotAThiefs`, `keepingNothingNamesTheSanctionsThatFallAndSparesWhatAServerRestored`, `withNoHistoryAScriptMustSayThatNoneOfAnOrganisersSanctionsStays` | For a badge of the staff, the command copies a history |
| [tc4](tc4-the-folder-acts-on-a-retired-badge.md) | After a desk had replaced a badge, `venue make` and `venue revoke` acted on the dead one | fixed | `TwoDesksTest.theFolderActsOnTheBadgeThatADeskGaveHer`, `aWalkInWhoIsListedLaterKeepsHerBadge`; `OneBadgeEachTest` | An event of about 300 bytes for each badge from a desk and each replacement. `venue list` and `venue revoke` read one more copy of a store |
| [tc5](tc5-no-start-on-a-full-disk.md) | A release on a plain Java runtime could not start on a full disk | fixed | `TemporaryFolderIT.sqliteIsUnpackedOnceAndForAllWithNoToolButJava` | The library is kept only if the rehearsal can start a node on loopback |
| [tc6](tc6-two-desks-lose-a-ban.md) | A ban was lost when two desks had each replaced one of a person's badges | fixed | `TwoDesksTest.aBanFollowsThroughReplacementsAtTwoDesks`; `OneBadgeEachTest` | That of tc4 |
| [tc7](tc7-revocation-in-many-rooms.md) | A revocation by a level server silently withdrew talk and bans that the server held | fixed | `WholeCutTest`, `VenueCommandTest.aRevocationOfSomeoneInManyRoomsWithdrawsNothingThatTheHistoryHolds` | Such a badge cannot be retired at a desk. A node of an earlier release takes such a revocation to keep nothing, until it is upgraded |
| [tc8](tc8-a-desk-ejects-the-organiser.md) | Retiring a badge at a desk threw the organiser out of the announcements | fixed | `DeskHandoverTest.sheStaysInTheAnnouncementsThatSheOnlyFollowed` | She is a member there afterwards, and no longer a follower |
| [tc9](tc9-gateway-revocation-takes-talk.md) | Revoking a gateway with `--keep-nothing` withdrew attendees' delivered messages | fixed | `VenueCommandTest.keepingNothingNamesTheSanctionsThatFallAndSparesWhatAServerRestored` | Such a revocation needs `--history` or `--force` |
| [tc10](tc10-a-desk-skips-a-closed-room.md) | A desk handed on no ban from a room that was closed at the time | fixed for honest clients | `DeskHandoverTest.aBanIsHandedOnInARoomThatSheHasClosed`, `TwoDesksTest.aBanInAClosedRoomWaitsAtTheDeskUntilItIsHandedOn`, `aBanInAClosedRoomBindsTheReplacementFromItsOpening`, `ReopeningTest` | None |
| [tc11](tc11-a-stroke-in-a-name-makes-a-second-badge.md) | A name that was corrected to ł, ø or đ got a second badge | fixed | `TicketExportsTest.aNameThatGainsAStrokeKeepsItsBadge` | None |
| [td1](td1-second-ban-changes-what-is-restored.md) | A second ban published talk from after the first, or withdrew what had been restored | fixed | `KeepTest.aSecondSanctionPublishesNothingThatWasSaidAfterTheFirst`, `andWithdrawsNothingThatWasRestored` | A server lists up to 256 events of one person a second time |
| [td4](td4-lifted-spam-ban-stops-restoring.md) | A ban for spam that was lifted stopped all later restoring for that person | fixed | `KeepTest.aBanForSpamThatWasLiftedBarsNoLaterTalk` | None |
| [td5](td5-upgrade-revives-banned-talk.md) | After the upgrade, an unrelated act revived what an old ban had withdrawn | fixed | `KeepTest.whatABanWithdrewBeforeAnUpgradeStaysWithdrawn`, `soItDoesInAStoreThatIsFilledAnewThoughATipOfTheBanIsLost` † | None |
| [TD6](td6-talk-waits-behind-a-ban.md) | A moderator's own talk waits behind her ban | fixed | `CutGuardTest.aModeratorsTalkPassesHerWaitingActUnlessThatIsToShutReadersOut` | Her message can come before the ban that she asked for first |
| [td7](td7-flood-holds-up-its-ban.md) | A flood held up its own author's ban at the home server | fixed | `CutGuardTest.aFloodBehindAThinLineDoesNotHoldUpItsAuthorsBan` | A sanction in one room can be signed without all of its subject's backlog if he goes on writing. Servers restore 256 messages of it |
| [te1](te1-an-heir-takes-the-keys-along.md) | An heir that signed out took another device's keys along | fixed | `SignInKeysTest.anHeirThatSignsOutDoesNotTakeHerKeysAlong` † | None |
| [te2](te2-an-heir-grants-no-key.md) | An heir granted no key | fixed | `SignInKeysTest.anHeirGrantsWhatARestoredDeviceOwes` † | None |
| [te3](te3-second-copy-is-never-made-again.md) | A reader's cached copy passed for a file's second copy | fixed | `FileCustodyTest.aSecondCopyIsMadeAgainThoughAReaderHasOneOrTheHomeServerRestarts`, `aGatewaysStartCountsThoughItsEnrolmentComesLater` | After any server's start, each second copy is hashed and signed for again |
| [te5](te5-an-invitation-lets-sign-ins-spend-a-badge.md) | One invitation let a script's sign-ins spend its badge | fixed | `SignInKeysTest.aBotWithNoPrivateTalkCanSignInWithoutEnd` | None |
| [te6](te6-a-stock-clients-logout-never-counts.md) | A stock client's logout never counted as a sign-out | fixed | `SignInKeysTest.aStockClientsLogoutCountsUntilItLogsInAgain` † | A damaged store that still has the mark of an earlier logout gives that device's keys to nobody, though it has logged in since |
| [te7](te7-the-ninth-sign-in-shares-a-device.md) | The ninth sign-in was given a device that had signed out | fixed | `SignInKeysTest.aStockClientsLogoutCountsUntilItLogsInAgain` †, `noTwoSignInsShareADeviceHoweverOftenTheBadgeHasSignedIn` | A badge that signs in again and again spends a fifth of its allowance, and not a twentieth. If some of its sign-ins log out, that can be nearly a half. Beyond 32 that are in use at one host, each ends an earlier one |
| [te8](te8-restored-keys-never-reach-the-sync.md) | Restored keys never reached a client that was syncing | fixed | `SignInKeysTest.aRestoreHasAClientThatIsSyncingReadTheRoomAgain` †, `aBotThatWasSyncingIsGivenAllThatARestoreHasOpened` † | One more note for each restored guest. A bot that could read an inherited message already may be given it again after a restore |
| [te9](te9-files-mark-stays-for-good.md) | A file held its message's mark back for good | fixed | `FileCustodyTest.aMessageThatWasSentAtTheOnlyServerWaitsForNoSecondOne` | At a home server, or a venue's only server, only the file's own mark and the app say that it has one copy |
| [tf1](tf1-left-but-lost-with-its-phone.md) | A message that had left was lost with its phone, since only a lost gateway had its past | fixed | `StrangersReceiptsTest.itAlsoBringsWhatOnlyALostGatewayHad` | While no home server is in reach, each stranger that gives a receipt is handed all that the author has said in the room since then |
| [tf2](tf2-directory-drops-later-pages.md) | A phone's directory dropped rooms that were on a later page | fixed | `PartialPhoneTest.butNotOneThatItWouldListOnALaterPage` | A closed room stays listed until a search has been read to its end |
| [tf3](tf3-unfetched-room-loses-its-mark.md) | A room that was joined offline could lose its mark without being fetched | fixed | `PartialPhoneTest.anotherPhoneThatLacksTheRoomDoesNotVouchForIt` | On a phone that has ever been partial, a new room stays marked until a server or another member that has fetched it is in reach, even if a stranger has given all of it |
| [tf5](tf5-deposits-count-as-catching-up.md) | A new phone said "catching up" for as long as it took a server's deposits | fixed | `PartialPhoneTest.aPhoneIsNotCatchingUpWhileItTakesALoneServersDeposits` | None |
| [TG1](tg1-restored-desk-without-a-ledger.md) | A desk that was restored from before its first badge issued numbers again | fixed | `BackupTest.soIsADeskThatHadIssuedNothingYet` | A gateway that was ever restored issues no badges if it is later made a desk |
| [TG2](tg2-namesake-gets-her-badge.md) | `venue make` gave one person's badge to a later namesake | fixed | `VenueMakeTest.whoeverHasGainedAnEmailLosesNoBadgeToALaterNamesake` | None |
| [TG3](tg3-purge-never-counts.md) | On a PostgreSQL whose transactions always overlap, a purge was repeated without end | fixed | `PostgresPurgeTest.aPurgeWaitsForAnOlderReaderWhoseViewStaysWholeAndForNoWriter`, since [li1](li1-a-purge-keeps-postgresql-down.md) replaced that purge | None |
| [TG4](tg4-renamed-talk-loses-its-room.md) | A renamed talk lost its room to the talk that took its title | fixed | `ProgrammeTest.aTalkKeepsItsRoomWhenAnotherTakesItsTitle` | None |
| [TG5](tg5-restart-forgets-the-hours-off.md) | A restart forgot the hours for which the machine was off, so erasure came late | fixed | `ErasureTest.soItDoesAfterAFurtherRestart`, `ErasurePropertyTest` | None |
| [ua1](ua1-file-stranded-on-the-standby.md) | A file was stranded on the machine that stood by | fixed | `FileServingIT.aStandbyGivesTheHolderTheFilesThatNoOtherNodeHas` | The holder, and each standby that has files, keep one more connection to PostgreSQL, with one small query a second. The database needs room for 16 MB for each standby |
| [ua2](ua2-one-mark-stops-all-rereading.md) | One unsent message stopped a stock client's re-reading in all its rooms | fixed | `StockSyncTest.aMarkPutsOffTheReadingOfItsOwnRoomOnly` | The marked room's reading may come up to 30 s after its mark has gone |
| [ua3](ua3-phones-file-is-never-marked-at-home.md) | A phone's message with a file was never marked as at the home server | fixed | `FileCustodyTest.aFileThatGoesHomeThroughGatewaysIsMarkedSoOnceItIsThere` | Two new datagrams, which earlier releases ignore: about 100 bytes for each file and hop |
| [ua4](ua4-gateway-never-catches-up-through-a-phone.md) | A gateway with no line never got, through an online phone, what was said before that phone came | fixed | `StrangersBetweenTest.aGatewayWithNoLineIsLevelledThroughAStrangersPhone`, `StrangersTest` | All that the gateway lacks crosses the phone's mobile data once. A gateway with no line sends a query to a neighbour, or to each of a few, at most every 30 s. An older phone answers it from its own store |
| [ub1](ub1-corrected-alarm-stays-pushed.md) | A corrected or ended alarm still waited for an offline phone | fixed | `NotifierTest.anAlarmThatHasEndedIsReplacedWhereverItWaits` | One more push to everyone when an urgent announcement ends |
| [ub2](ub2-search-shows-deleted-words.md) | Search showed a deleted text, and an edit's old words, at a host that was behind | fixed | `returning.test.ts` | None |
| [ub3](ub3-frozen-tabs-jam-the-app.md) | Five frozen tabs stopped the sixth from sending | fixed | `session.test.ts` | None |
| [ub4](ub4-upgrade-undoes-unblocking.md) | The upgrade blocked and muted again what had been unblocked and unmuted | fixed | `returning.test.ts` | None |
| [ub5](ub5-bot-misses-a-short-stay.md) | A bot heard nothing of a second stay that began and ended between two syncs | fixed | `BotTest.hearsASecondStayThatBeganAndEndedBetweenTwoSyncs` | None |
| [uc1](uc1-erased-file-comes-back.md) | An erased file came back, and was served | fixed | `FileErasureTest`, `FileCustodyTest.withDeletionsRestoresAndATightHomeServerEachFileEndsAtHomeOrNowhere` | A note of about 60 bytes in the store for each erased file. The file of a deleted or withdrawn message can no longer be fetched from another node until the message shows again |
| [uc1b](uc1b-node-without-a-tombstone.md) | A node without a tombstone cached an erased file | fixed | `FileErasureTest.aNodeThatHasOnlyEverHadTheStubTakesNoFileFromOneThatKnowsOfNoDeletion` and the two after it; `FileCustodyTest.withDeletionsRestoresAndATightHomeServerEachFileEndsAtHomeOrNowhere` | A new datagram, which is sent only for a removed file. A file that no message on the node names is stored a round trip later |
| [uc2](uc2-tight-home-server-holds-files-up.md) | A home server with a tight disk kept files from the other one | fixed | `FileCustodyTest.aTightHomeServerKeepsNoFileFromTheOther`, `withDeletionsRestoresAndATightHomeServerEachFileEndsAtHomeOrNowhere` | For a file that nobody has, each other home server asks up to 64 neighbours every 200 s |
| [uc3](uc3-ended-home-tells-nobody.md) | After the end, a home server whose sibling was off told nobody | fixed | `CutGuardTest.butAfterTheEndAHomeServerTellsItsClientsThoughItIsAlone` | None |
| [uc4](uc4-new-home-passes-for-whole.md) | A home server that had lost its whole folder gave its empty history as whole | fixed | `CutGuardTest.norOneThatHasLostItsKeyTooAndSoSeemsNew` | At their first start, several home servers are not ready until each has met another server |
| [uc6](uc6-restart-lets-a-correction-erase.md) | After a plain restart, a corrected clock still erased at once | fixed | `ErasureTest.clocksThatWereEquallyWrongShortenNoDayAfterARestartEither` | A node whose time does not go back to the home server does not count the hours for which its machine was off. It erases up to a day later |
| [uc7](uc7-postgres-home-needs-room-to-start.md) | A home server on PostgreSQL could not start while its own disk was full | fixed | `PostgresIT.aRestartDoesNotWriteItsAddressAgainWhichAFullDiskWouldRefuse` | None |
| [uc8](uc8-muted-thief-costs-a-level.md) | A theft's victim lost her level if the thief was muted | fixed | `ReplacementBadgeTest.sheGetsTheLevelThatSheHadBeforeTheThiefWasMuted` | None |
| [uc9](uc9-file-does-not-follow-its-text-back.md) | A text came back after its erasure, and its file did not | fixed | `FileErasureTest.aFileFollowsItsTextBack` | None |
| [uc10](uc10-upgrade-delays-erasure.md) | The upgrade delayed waiting erasures by up to two days | fixed | `ErasureTest.allThatAnEarlierReleaseHadQueuedGoesADayAfterTheUpgrade` | None |
| [uc11](uc11-office-trusts-a-gateway-that-is-behind.md) | `venue revoke` trusted an office whose only company was a gateway that was behind | fixed | `CutGuardTest.norDoesAGatewayThatIsBehind` | A gateway with no line asks its online neighbours, or else one, every 10 s |
| [ud1, ud4](ud1-reserve-is-spent-in-vain.md) | On a small disk the reserve fell short, and made the node full early | fixed | `FullDiskTest.aStoreThatHasFilledItsDiskCanStillEraseAndBeEmptied`, on four sizes of disk | On a nearly full disk the log is emptied after each 256 KiB |
| [ud2](ud2-full-server-misses-a-revocation.md) | A full server could not store a thief's revocation, and erased what he had deleted | fixed | `ErasureWhenFullTest.aFullNodeTakesTheRevocationThatSavesAText` | One more check of a signature for each new revocation |
| [ud3, ud5, ud6](ud3-small-faults-of-the-mended-screens.md) | Three faults in the mends to the screens | fixed | `mentions.test.ts`, `FilesIT`, `returning.test.ts` | None |
| [ue1](ue1-desk-gives-an-organisers-levels-back.md) | A desk gave a dismissed organiser his levels back | fixed | `TwoDesksTest.aDeskGivesADismissedOrganiserNoLevelBack` | None |
| [ue2](ue2-erasing-an-impostor-erases-his-victim.md) | Erasing an impostor erased his victim | fixed | `TwoDesksTest.aReplacementThatAnImpostorGotIsTakenBackWithoutHarmToTheHolder`, `DeskIT.aProgramIsOnlyToldOfThatBadge` | A program must call `/erase` for each badge |
| [ue7](ue7-walk-in-takes-a-namesakes-place.md) | A walk-in took the place of a namesake who was listed later | fixed | `TwoDesksTest.aWalkInWhoIsListedLaterKeepsHerBadge` | A walk-in without an email who is listed later gets a second badge, with a note |
| [ue8](ue8-recall-of-a-desk-lifts-bans.md) | Revoking a stolen desk lifted the bans of those whose badges it had replaced | fixed | `TwoDesksTest.aBanFromBeforeATheftIsStillHandedOn`, `soIsOneFromABadgeOfAStolenDesk` | None |
| [uf1](uf1-query-stops-at-the-hub.md) | In a crowd on Bluetooth broadcasts, a query stopped at a hub that was a stranger | fixed | `StrangersBetweenTest.aQueryCrossesACrowdsHubToAGatewayThatFewHear` | There, a sweep that only a stranger has answered is followed by one more, which the hubs pass on. Until the first such search the phone says that it is catching up, which among 500 is about four minutes |
| [uf2](uf2-gateway-cannot-end-catching-up.md) | A phone whose line failed in a catch-up stayed "catching up", though a gateway had given it all | fixed | `PartialPhoneTest.onlyALevelGatewayEndsACatchUpThatTheLineBrokeOff` | Such a phone now believes a gateway for rooms that the home server had not yet counted, as a phone that was never online does |
| [ug1](ug1-withdrawn-file-counts-for-ever.md) | A withdrawn message's file counted as unsent for ever | fixed | `FileCustodyTest.aWithdrawnMessagesFileDoesNotCountAsUnsent` | None |
| [ug5](ug5-moved-home-server-waits.md) | A home server whose folder was only moved says that it is catching up | partly fixed | `CutGuardTest.orOnlyOnce`; the limit: `aHomeServerWhoseFolderWasOnlyMovedTakesTalkButClosesNoRoomForAQuarterOfAnHour` | None |
| [ug7](ug7-lifted-mute-takes-restored-talk.md) | A mute that had long been lifted withdrew restored talk for good | fixed | `KeepTest.norDoesAMuteThatWasLiftedBeforeTheTalk` | None |
| [ug8](ug8-an-empty-gateway-makes-a-loss-good.md) | An empty gateway makes a home server that has lost events pass for level | fixed | `CutGuardTest.norDoesAGatewayThatHasNothing`, `norDoesOneHallOfTwoWhileTheOtherHomeServerIsAway`, `norDoesAGatewayThatShowsThatItHasMoreAndGoes` | After a home server's loss, one gateway that is switched off and not revoked holds up closings, acts on the whole venue and `venue revoke` for 15 minutes |
| [uh1](uh1-impostors-badge-stays-tied-to-hers.md) | An impostor's replacement stayed tied to his victim's badge | fixed | `TwoDesksTest.anOrganiserWhoReplacesASecondLostBadgeEndsTheFirstToo`, and the two tests after it | A desk reads the retirements at each refresh |
| [uh5](uh5-restored-home-pushes-again.md) | A restored home server alerted people again to what it had pushed since its backup | fixed | `worker.test.ts`, `NotifierTest.onlyARepeatOfAPushHasItsIdAndEdition` | Up to 150 bytes more in a push. A browser keeps the ids of its last 500 |
| [uh6](uh6-revoked-home-never-connected.md) | The status page said that a revoked home server had never connected | fixed | `MonitoringIT.aHomeServerThatDiesIsNamedByTheOther` | A revoked server's successor is missed only once it has connected |
| [uh7](uh7-one-long-text-in-many-cells.md) | A small workbook still took all memory | fixed | `HostileWorkbookTest.orRepeatsALongTextTooOften` | None |
| [uh8](uh8-unlisted-holder-of-a-desks-badge.md) | `venue make` was silent about someone off the list whose badge was a desk's | fixed | `TwoDesksTest.theFolderActsOnTheBadgeThatADeskGaveHer` | None |
| [ui1](ui1-new-store-restores-no-older-deletion.md) | A server with a new store does not restore a deletion that raced an older ban | fixed | `KeepTest.aNewStoreRestoresADeletionFromBeforeABan` † | None |
| [ui2](ui2-late-server-revives-a-deletion.md) | A server that was off during a ban of the last release revives a deletion that the ban had withdrawn | fixed | `KeepTest.aBanFromBeforeTheUpgradeIsFinalAtAServerThatHadMissedIt`, `whatABanWithdrewBeforeAnUpgradeStaysWithdrawn`, `soDoesWhatAKickWithdrew` † | 20 bytes in each ban and kick. A ban from a phone that has not been upgraded is final, as it was |
| [ui3](ui3-older-store-undoes-a-sign-out.md) | An older copy of a server's store undid its guests' sign-outs and logins | fixed for a store, and not for a whole folder | `SignInKeysTest.anOlderCopyOfTheStoreDoesNotUndoASignOut`, `norDoesItUndoALogin`, `norDoesItUndoARevocation`, `itBringsBackNoTokenOrPasswordThatHadEndedAndKeepsTheOthers`, `anOlderStoreBringsBackNoTokenOfABrowser`, `SignInFaultsTest` | One more note in the store for each guest, and two lines in `hosted-devices`. Drawing a password waits for that file, as a login does |
| [ui4](ui4-ban-undoes-a-pardon.md) | A later ban withdraws talk that an unmute had pardoned | fixed | `KeepTest.whatAnUnmuteHasPardonedOutlastsALaterBan` † | A search for withdrawn talk resolves the room up to four more times for one author |
| [ui5](ui5-kill-loses-the-reserve.md) | A kill on a small disk lost the reserve for good | fixed | `FullDiskTest.aStoreThatHasFilledItsDiskCanStillEraseAndBeEmptied` | None |
| [va1](va1-half-refilled-gateway-denies-a-member.md) | A half-refilled gateway told a member that she was not in the room | fixed | `CutGuardTest.norDoesItDenyAJoinOrAMessageThatItHasLost` | At such a server, someone who really may not write is told to try again until the line is back |
| [vb1](vb1-overdraft-undoes-what-home-had.md) | An overdraft undid deletions that the home server had, beyond 16 rooms or devices | fixed | `KeepTest.norThoseInManyRoomsOrFromManyDevices` | A moderator who overdraws costs a server about 2.6 kB of its share for each room in which she has moderated |
| [vb2](vb2-twice-renamed-namesake.md) | A namesake who had set his name twice stayed unknown to a phone | fixed | `PartialPhoneTest.evenIfItWasOffWhenAnOutsiderTookThatName` | A phone fetches a namesake's earlier names too |
| [vb3](vb3-event-waits-for-another-room.md) | An event that rested on another room's was never placed on a partial phone | fixed | `PartialPhoneTest.aJoinThatRestsOnAnotherRoomsEventsIsPlacedThoughItComesUnasked`, `UnkeptRoomTest.aPhoneDoubtsAJoinedRoomWhileAnEventOfItWaits` | Such an event is placed 15 to 30 s late, with no mark meanwhile. One that cites what nobody has costs a query at gaps that double to 16 minutes. While any event of its rooms waits, a phone reads its waiting events every 15 s |
| [vb4](vb4-levelled-gateway-refuses-bans.md) | A gateway that a phone had brought level stayed "catching up" | fixed | `PartialPhoneTest.aGatewayWhoseLineBrokeOffACatchUpEndsThatThroughAnOnlinePhone` | Such a gateway now believes what a phone passes on as a server's word, as one that was never online does. That word is not signed |
| [vc1](vc1-who-had-a-badge-was-guessed.md) | Revoking a second lost badge untied it from the first | fixed | `TwoDesksTest.aSecondBadgeThatIsRevokedStaysHersAndTheFirstStaysListed`, and the four tests after it; `OneBadgeEachTest`; `DeskIT.anOrganiserTakesBackAReplacementThatTheWrongPersonGot` | One more opaque kind, 27, and one more button at a desk |
| [vc2](vc2-erased-impostor-strands-his-victim.md) | Erasing an impostor in the app stranded his victim | fixed | `TwoDesksTest.anImpostorWhoIsErasedAloneInTheAppLeavesHisVictimFree`, `OneBadgeEachTest` | None |
| [vc5](vc5-a-leavers-message-waits-for-its-key.md) | A late invitee never got the key to a leaver's message | fixed | `LateKeysTest.theLastOfThemReadsWhatEarlierOnesWroteBeforeTheyLeft` | Grants of others' epochs can take up to half of a badge, where they took 32 grants in each room |
| [vc6](vc6-check-misses-the-homes-https.md) | `check-network` never tried a home server's HTTPS port or certificate | fixed | `CertificateCheckIT` | Up to 8 s more for each home server that does not answer |
| [vc7](vc7-archive-warns-of-a-desks-room.md) | `archive` told the organiser to export a desk's own room | fixed | `ExportTest.theArchiveDoesNotMissARoomInWhichNothingWasSaid` | None |
| [vc8](vc8-steps-of-the-guide-fail.md) | Steps of the operator's guide failed, and `restore` as root left a node that could not start | fixed | `RestoreCommandTest.rootRestoresANodeForTheOwnerOfItsSetUpFolder`, `rootHandsAnotherUsersNodeNoFilesThatItCouldNotRead`, which run only as root; `RestoredAccountsIT`, `AccountTest.aRestoreAddsWhatAnEarlierReleaseKeptAndReplacesNothing`. The corrected sentences have none | A user's note of account data has a time for each item. A restore leaves one more file, `restored-accounts`, until the node has taken it in |
| [vc9](vc9-stores-set-aside-outlast-the-end.md) | Stores that were set aside kept their texts after the event's end | fixed inside the data folder | `MessageNoticesTest.theEndOfTheEventLeavesNoTextInANoticeOrInAnEarlierBadgesStore`, `StoreSetAsideIT` | What an earlier badge had never sent is deleted unseen |
| [vc10](vc10-ended-alarm-stays.md) | An alarm that was ended after a restart stayed among the notifications | fixed | `MessageNoticesTest.eachAlarmStaysUntilItIsEndedItselfAlsoAcrossARestart`, `aMentionThatIsDeletedAfterARestartGoes` | Up to 20 notifications are read again after any change but a new message |
| [vc11](vc11-second-alarm-hides-the-first.md) | A second alarm replaced the first, and an edited mention kept its old words | fixed | `MessageNoticesTest.eachAlarmStaysUntilItIsEndedItselfAlsoAcrossARestart`, `aMentionHasTheWordsThatItsMessageHasNow`; `MainActivityTest` | None |
| [vd1](vd1-resting-node-refuses-a-repeat.md) | A resting full node refused the repeat of a confirmed upload | fixed | `RefusalsWhenFullTest.aRepeatOfWhatItHoldsIsConfirmedMeanwhile` | None |
| [vd2](vd2-full-node-drops-a-burst-of-deletions.md) | A full node dropped most of a burst of deletions | fixed | `ErasureWhenFullTest.aFullNodeHearsOfSixtyDeletionsAtOnce` | None |
| [vd3](vd3-later-ban-takes-restored-late-talk.md) | A later ban withdrew late talk that a server had restored | fixed | `KeepTest.soDoesWhatCameLateAndWasRestoredAfterAKickOrAnUnban` † | None |
| [vd4](vd4-gateway-goes-back-to-a-cut-off-home.md) | A gateway left a sound home server for one that was cut off from it | fixed | `HomeDiallerTest.butNotToOneThatIsCutOffFromItsPresentOne` | With several home servers, each tells its gateways of the others every 10 s, in up to 29 bytes |
| [vd5](vd5-kept-lists-announce-no-rules.md) | An old node judged a listed sanction otherwise, and was not told to upgrade | fixed | `KeepTest.soDoesAKeptList` | None |
| [vd6](vd6-full-server-restores-nothing.md) | A server that took a revocation while it was full never restored the lost badge's talk | fixed | `RestoringWhenFullTest` | A few notes come out of the store's reserve |
| [vd7](vd7-enrolment-then-outage-blocks-bans.md) | A gateway that holds every event refuses bans, if its line fails just after an enrolment | fixed | `NeedlessWaitsTest.aGatewayWhoseLineFailsJustAfterAnEnrolmentIsNotBehind` | None |
| [ve1](ve1-faults-of-taking-a-device-over.md) | A device that was taken over leaked talk, lost it, and never signed out | fixed | `SignInKeysTest.oneInAPrivateRoomIsRefusedInTheEndAndSharesNoDevice`, `aHostThatHasLostHerJoinGivesNoDeviceAgainThatHadPrivateTalk` | Each start of the host can cost such a badge one more device |
| [vf1](vf1-spare-gateway-levels-an-emptied-home.md) | An empty gateway still made a home server that had lost events pass for level | fixed | `CutGuardTest.norDoesAStandInWithThatHallsBadge`, `norDoesASpareIfTheWholeStoreIsLost`, `LostHomeTest` | A gateway's earlier device that is not revoked costs a home server 15 minutes after a loss |
| [vf2](vf2-the-muted-are-told-to-try-again.md) | A gateway that was behind told the muted and the kicked to try again | fixed | `CutGuardTest.butWhomItHasKickedOrMutedIsToldSo` | None |
| [vg2](vg2-the-end-deletes-another-venues-store.md) | The event's end deleted another venue's store | fixed | `StoreSetAsideIT.anotherVenuesStoreAndAnotherNodesFolderAreLeftAloneEvenAtTheEnd` | A server's renamed stores outlast the end again |
| [wb1](wb1-a-deleted-alarm-is-not-taken-back.md) | A deleted alarm was not taken back | fixed | `NotifierTest.aDeletedAlarmIsTakenBack` | None |
| [wb2](wb2-an-ended-alarm-stays-as-a-plain-push.md) | An ended alarm's words stayed as a plain notification | fixed | `worker.test.ts`: an alarm takes the place of the plain notification that came before its pin | None |
| [wb3](wb3-her-other-devices-words-vanish.md) | What she wrote on another device vanished at a host that was behind | fixed | `LostHostIT.soDoesOneThatSheWroteOnAnotherDevice` | None |
| [wb4](wb4-a-restart-forgets-running-alarms.md) | After a restart, a corrected alarm stayed beside its correction | fixed | `NotifierTest.anAlarmThatRunsAtARestartIsPushedAndTakenBackAndOneThatHadEndedIsNot` | A server that is restored from a time when an alarm ran takes it back a second time |
| [wc1](wc1-stolen-replacement-erases-its-victim.md) | Erasing a stolen replacement erased its victim | fixed | `TwoDesksTest.norFromOneThatKeptNothingOrCameFromAStolenDesk` | If such a badge was its holder's after all, her older one must be erased too |
| [wc2](wc2-rebooted-home-erases-at-once.md) | A rebooted home server erased at once | fixed | `ErasureTest.aHomeServerThatARebootSetsRightShortensNoDay`, `aHomeServersDayWithThePowerOffCountsOnceAGatewayBearsItOut` | A home server that hears a phone before a gateway has borne out its time does not count the hours for which it was off. It erases up to a day later |
| [wc3](wc3-restored-home-stays-catching-up.md) | A restored home server went on saying that it was catching up | fixed | `NeedlessWaitsTest.aRestoredHomeServerIsLevelOnceItsGatewayHasDialled` | None |
| [wc4](wc4-replaced-gateway-is-awaited.md) | After a loss, a home server waits for a gateway's disk that was replaced | fixed | `NeedlessWaitsTest.thoughThatGatewaysDiskWasOnceReplaced`, `aRestoredHomeServerIsLevelThoughItsGatewayWasReplacedAfterTheBackup` | None |
| [wz1](wz1-level-by-the-first-sibling.md) | One of three home servers passed for level by the first other that it met | fixed | `SiblingsTest.oneOfThreeIsNotLevelByTheFirstThatItMeets`, `butItWaitsNoLongerForTheThirdThanItWouldAlone` | While one of three or more home servers is down, another that starts or wakes serves after 9.5 s, and not at once |
| [wz2](wz2-a-test-reads-a-file-that-has-just-gone.md) | A test read a file that a node had just deleted | fixed | `ErasureIT.theEndEmptiesEveryNodeAndTellsAuthorsOfWhatNeverLeft` | None |
| [KB41](kb41-few-phones-miss-ten-seconds.md) | A few phones missed the 10 s about one run in 30 | open | `FewPhonesTest`, in the patch. Without the fix 82 of its 6,400 waits are over 8 s, and under 32 may be | With the patch, three to seven phones on Bluetooth send up to twice the frames while they talk, and for 30 s after. The battery was not measured |
| [W1](w1-refused-after-a-move.md) | After a move between split halls, queued messages were refused for good, and the user's rooms vanished | fixed | `MovingIT.aReplyToWhatTheNextGatewayLacksGoesAfterTheHealWithNoTap`, `BrowserKeyTest.aHostThatLacksWhatTheUserHasSeenNeitherCutsNorRefusesForGood`, `aMessageCanTakeAPlaceThatWasKeptBeforeLaterOnes`, `roaming.test.ts`: "a reply keeps its quote and its place…", "a reply whose target never comes…", `outbox.test.ts` | The browser keeps the bytes of all its events; the client API gains `chat.harbor.at`; a reply that waited for its target is inserted late, like a message from across a split, so it can appear after its writer's later ones have; a reaction whose target is missing may come after later messages |
| [W2](w2-killed-browser-loses-outbox.md) | A message that the app called stored was lost if the browser was killed within a minute | fixed | `BrowserStorageIT.aKillThatLosesLocalStorageLosesNeitherTheKeyNorAMessage`, `outbox.test.ts` | One more synchronous disk write before the composer clears, and one read before the app opens |
| [W3 (P1)](w3-p1-lost-target-strands-messages.md) | A reaction or reply to a message that was lost with its gateway stranded all that the user wrote afterwards | fixed | `MovingIT.sheBringsAlongWhatSheReactedToAndWhatSheWroteBeforeSheSignedOut`, `BrowserKeyTest.aBrowserIsGivenAllThatMayBeLostWithItsHostAndBringsItToTheNext`, `aBrowserBringsAlongALongTalkThatItsHostHadFromAnotherNode`, `whatTheHomeServerHasAcknowledgedIsCarriedOnlyIfItIsNearAndNotDeleted`, `knowingAnIdIsNotEnoughToReadAnEventAmongNeeds`, `RandomFaultsIT` | The client API gains `needs`, `more_needs` and `POST /needs`; without a home server, a browser's first reply in a room can fetch much of that room, 256 events a request; a member's browser can be given a deleted text that has not reached the home server |
| [W4](w4-full-browser-refuses-nothing.md) | A browser that was out of storage refused nothing, lost the message, and stopped receiving | fixed | `BrowserStorageIT.onAFullDiskTheTextStaysInTheComposerAndReadingGoesOn`, `roaming.test.ts` | None measured |
| [W6](w6-other-host-signs-anything.md) | Whatever answered at a listed host's address could have the browser sign anything | fixed | `MovingIT.aDraftOfSomethingElseIsNotSigned`, `whatAHostSpoiltIsSentAgainInItsPlaceAndShownOnce`, `intents.test.ts`, `roaming.test.ts`: "a message that its host spoilt…", "a message that its host called safe…", `BrowserKeyTest.aCutNamesWhatTheModeratorHasSeenThoughTheHostHoldsMore`, `DraftsIT` | The app reads the event format, so a change to that format must be made in the app too; each event in the client API gains `chat.harbor.previous`, 67 bytes; a page that moves uploads each of its events once more; a message that is sent again leaves "Message deleted" wherever the first copy shows |
| [W7](w7-silent-gap.md) | One failed request left a silent gap in the open room | fixed | `UrgentIT.aGapInTheHistoryIsToldOfAndFilledAndKeepsNoDeletedBannerUp` | None measured |
| [W8](w8-corrected-urgent-sends-old-text.md) | A corrected urgent announcement went out with its old text, and an act that had "failed" was done later | fixed | `UrgentIT.aCorrectedAnnouncementGoesOutCorrectedAndASignedActIsNotSaidToHaveFailed`, `roaming.test.ts` | None measured |
| [W9](w9-deleted-urgent-stays.md) | A deleted urgent announcement stayed on the screen | fixed | `UrgentIT.aGapInTheHistoryIsToldOfAndFilledAndKeepsNoDeletedBannerUp` | One request for each banner, pin and quote on show after a limited sync |
| [W10](w10-sign-out-leaves-other-tabs.md) | Signing out left every other tab signed in | fixed | `BrowserStorageIT.signingOutInOneTabSignsOutTheOtherAndAnotherBadgeSaysWhomItReplaces` | None measured |
| [W11](w11-sign-out-orphans-messages.md) | After signing out and in, the browser could not bring back its own messages | fixed | `MovingIT.sheBringsAlongWhatSheReactedToAndWhatSheWroteBeforeSheSignedOut` | None measured |
| [W12](w12-pushed-clock-swaps-messages.md) | Any badge could make another attendee's messages swap | fixed | `roaming.test.ts`: "a draft that would come before her last message is not signed", "messages keep their order, and show once, though no host could reach the first one's time" | A message waits while its host can reach neither her last one nor its time; under such an attack, a message may be replaced by a copy, and leave "Message deleted" behind |
| [W13](w13-backdated-edit.md) | A backdated edit was hidden from the app, but shown by the node and the export | fixed | `session.test.ts`: "an edit counts even if a false clock puts it before its message" | None measured |
| [W14](w14-blocked-storage.md) | A browser that blocks site data got a blank page | fixed | `BrowserStorageIT.aBrowserThatBlocksSiteDataWorksAndSaysThatItKeepsNothing` | None measured |
| [W17](w17-old-disk-signs-cuts.md) | A node with an old or empty disk signed any cut after a bounded wait | partly fixed | `CutGuardTest.aGatewayWithAnOldDiskAndNoLineSignsNothingThatNoServerCouldMakeGood`, `andSaysThatItIsCatchingUp`, `norTheOnlyOneUntilItsGatewayIsBackOrGone`; the limit: `aBanAtAGatewayWithAnOldDiskAndNoLineUndoesALostInvitationButKeepsTheTalk` | A server that has lost events makes no room private, and bans nobody from the venue, until it has been level with another. A gateway fails `/health/ready` meanwhile |
| [W18](w18-empty-home-serves-alone.md) | A home server with an empty disk served alone after 9.5 s | fixed | `SiblingsTest.oneThatHasLostItsDiskDoesNotServeAlone`, `CutGuardTest.aHomeServerWithAnEmptyDiskServesOnceAGatewayHasRefilledIt`, `aPhoneDoesNotMakeOneOfSeveralHomeServersWholeAfterALostDisk` | One of several home servers that has lost its disk, or comes from a backup, answers 503 until it has caught up with another server |
| [W20](w20-lacking-called-withdrawn.md) | After a move, a message that the new host only lacked was shown as withdrawn | fixed | `session.test.ts`: "a message that the next node only lacks is not called withdrawn" | None measured |
| [W27](w27-mark-is-ahead-of-the-file.md) | A message said that it had left while its file had one copy | fixed | `FileSendingIT.aMessageSaysThatItHasLeftOnlyOnceItsFileHas`, `FileCustodyTest.aMessagesMarkWaitsForItsFile`, `aMessageCountsAsUnsentOnceAndUntilItsFileHasLeftOrIsDeleted` | On Bluetooth alone, a message with a file keeps its warning although others can read it |
| [W40](w40-host-chooses-the-levels.md) | A hostile host could turn any promotion or demotion into a grant of power to anyone | fixed | `intents.test.ts`: "levels that the host made up change nobody…", `BrowserKeyTest.aDraftOfNewLevelsListsThoseThatItReplaces`, `DraftsIT` | A change of levels that a browser signs holds two tables instead of one; if another change arrives between the reading and the draft, the page leaves that host and the admin must try again |
| [W41](w41-unreadable-draft-shuts-out-honest-hosts.md) | One draft from a hostile host could keep a browser from ever joining an honest one | fixed | `roaming.test.ts`: "a signed event that honest hosts cannot read…", "a need that is too large for honest hosts…" | None measured |
| [W42](w42-unreachable-time-silences-a-browser.md) | A hostile host's time could silence a browser in a room, or cost all its later messages their order | fixed | `roaming.test.ts`: "a time beyond what an event can hold is not signed", "messages keep their order, and show once…" | None measured |
| [W43](w43-fast-clock-moves-a-new-room.md) | A room that a browser made at a host with a fast clock took its order from that clock | fixed | `roaming.test.ts`: "a room that is made at a host with a fast clock…" | None measured |
| [W44](w44-stop-trying-races-a-try.md) | A message that its writer had stopped and taken back could still be sent | fixed | `outbox.test.ts`: "an entry is not given up while a try is under way…", "…while another tab's try is under way"; `roaming.test.ts`: "what is stopped in one tab is signed in no other…" | "Stop trying" takes effect only when the tries that are under way have been refused, or a minute after the tab that made one was closed |
| [W50](w50-quote-outlives-its-message.md) | A quote went on showing a withdrawn message that the page had not loaded | fixed | `ModerationIT.aQuoteOfAMessageThatIsNotLoadedGoesWhenThatIsWithdrawn` | None measured |
| [W51](w51-small-findings.md) | A private window gave no warning, an old key file was called lost, and an adapter that was switched off and on did not scan again | fixed | `MovingIT.aReplyToWhatTheNextGatewayLacksGoesAfterTheHealWithNoTap`, `VaultTest.aKeyFileOfTheFirstEventFormatIsCalledTooOldAndNotLost`, `BluezIT.theRadioKeepsToTheVectorsAndReachesAnOldPhoneOverGatt` | The warning about private windows is shown in every window, while a message is held up |
| [W60](w60-reply-placed-before-its-target.md) | A reply that was begun in one hall and sent in the next lost its quote, though the halls met again | fixed | `MovingIT.aReplyThatIsBegunInOneHallAndSentInTheNextKeepsItsQuote` | None measured |
| [W61](w61-join-lacks-a-deleted-need.md) | A browser's join was not given a deleted text that it needed, and stranded all that the user wrote afterwards | fixed | `BrowserKeyTest.aJoinBringsAlongADeletedTextThatItNeeds` | Anyone who may join a public room can be given a deleted text of it that has not reached the home server, as a member already could |
| [W62](w62-sent-again-after-a-sign-out.md) | A message that was sent again after a sign-out was shown twice | fixed | `MovingIT.whatIsSentAgainAfterASignOutIsShownOnce` | None measured |
| [W63](w63-two-tabs-swap-a-reply.md) | With two tabs, a reply could come after a message that was typed later | fixed | `roaming.test.ts`: "a reply that one tab puts aside keeps its place…" | Each reply makes one more write to the browser's storage |
| [W64](w64-probe-waits-for-other-hosts.md) | With the internet down, a page could still take over 6 s to leave a dead host | fixed | `roaming.test.ts`: "so is one that loses power while the page asks a silent one how fit it is" | None measured |
| [W65](w65-rejected-copy-deletes-the-original.md) | A hostile host at which the user chose "Send again" could have a message deleted and its copy rejected | fixed | `roaming.test.ts`: "a host that is asked for a copy cannot draft it before the time of the first" | None measured |
| [W70](w70-answer-ordered-before-what-was-seen.md) | After a change of hosts, the app's answer was ordered before the question that it had shown | fixed | "what she writes in … follows what she has seen, though its host lacks that", in `roaming.test.ts` | One number for each room in the browser's storage; a room that a fast clock has put ahead on one side of a split is put ahead on the other by a page that moves there and writes |
| [W71](w71-second-browser-keeps-a-stale-mark.md) | A second browser went on saying "Only on this gateway" of a message that had reached home | fixed | "a message is not said to be only on one node once another has shown it", in `session.test.ts` | None |
| [W72](w72-large-sync-never-ends-on-a-thin-line.md) | On a thin line, an open page stopped receiving once a large backlog had come | fixed | "a sync that takes 100 s on a thin line is read to its end", in `roaming.test.ts`; `HttpLimitsTest.aClientThatKeepsReadingIsNot`, `aLargeAnswerIsCompressedForAClientThatTakesThat` | A node compresses answers of 128 KiB or more; a slow reader can hold its response for longer, within the same bound on all of them together |
| [W80](w80-trickling-host-holds-a-page.md) | A host that trickled its answers kept a page from every other host | fixed | in `roaming.test.ts`, "a host that trickles its answer to a sign-in keeps the page from no other", "a host that trickles its fitness does not keep the page at an unfit one" and "a gateway that loses power 4 s into a large answer is left within 6 s" | While probes wait behind a large answer, a page sends one every 3 s, where it sent one every 5 s |
| [W81](w81-kill-brings-back-a-refusal.md) | A killed browser called a message "Not sent" that had been sent at a second try | fixed | "a kill does not bring back the refusal of what was sent at a second try", in `outbox.test.ts` | A message that was refused and then sent leaves its id in IndexedDB |
| [W82](w82-search-does-not-mark-what-it-found.md) | The app did not mark some words that a search had found | fixed | `search.test.ts` | None measured |
| [W86](w86-late-edit-misses-a-quote.md) | A pin or a quote kept the old text of a message that was edited or deleted across a split | fixed | `ModerationIT.andItChangesWhenAnEditComesLate` | None measured |
| [W87](w87-killed-browser-forgets-a-withdrawn-message.md) | After a killed browser, its user's withdrawn message vanished without a word | fixed | `roaming.test.ts`: "a browser that has lost its shelf still asks why a safe message is gone" | One request for each of the last 200 own messages that the loaded history lacks |
| [W88](w88-reload-forgets-what-a-ban-must-keep.md) | After a reload, a browser's ban withdrew messages that its moderator had seen | fixed | `MovingIT.itWaitsForThemAfterAReloadToo`, `intents.test.ts`: "what one page has shown is kept by a cut on the next…" | Up to 25 kB of the browser's storage for each room, and a few more tips in a cut |
| [W89](w89-signed-message-is-called-unsent.md) | A message that the app called "Not sent" could be discarded, and be published all the same | fixed | `MovingIT.aSignedMessageThatIsRejectedIsNotCalledUnsent` | Such a message has no *Edit* |
| [X1](x1-jitter-stalls-a-hall.md) | After some jitter or one early pong, or in a row of slow radios, a Bluetooth hall showed no new message for as long as the talk went on | fixed | `UnevenLinksTest.aRowOfSlowRadiosKeepsUpWithLongMessages`, `EarlyPongTest`, `PacerTest.jitterIsNotTakenForAQueue`, `SlowLaneTest.catchUpHasAShareHoweverMuchTalkWaits` | On a lane that is full, talk gives up to one frame in five to catch-up and one in eight to comparisons |
| [X2](x2-costly-frames.md) | A third of a second of multicast from a stranger froze every node for many minutes | fixed | `FrameCostTest`, `LinkQueueTest` | None measured; a datagram is dropped once its link has spent 3 s on other frames |
| [X3](x3-orders-outlive-their-peer.md) | A stranger killed a gateway or a phone by asking for events and leaving | fixed | `QueueLimitTest` | When the queues of all peers together pass a quarter of the heap, those with most waiting must ask again for some of it |
| [X4](x4-lan-confines-nothing.md) | `--lan` confines nothing, so whoever can route a packet to a node reads every room | fixed | `GatewaySocketsTest.aGatewayIsDeafToWhoeverAsksOnAnInterfaceThatItWasNotToldToUse`, `ScopeTest` | Availability: phones with public addresses on another subnet than their gateway's are refused until it is given `--lan-allow` |
| [X4](x4-deleted-file-is-served.md) | A deleted file could be fetched with no sign-in | fixed | `FileServingIT.aPictureKeepsItsKindAndItsNameAndIsNotServedOnceItIsDeleted` | A node keeps in memory which messages name which blobs, up to 3,200 for each badge. Until it has read its history after a start, a request with no token gets 504 for a file that the node does not keep |
| [X5](x5-false-counts-mute-guests.md) | One false count every 100 s silenced a restarted gateway's hosted guests for ten minutes | fixed | `BoundedWaitTest.norDoAStrangersFalseCounts` | None measured |
| [X5](x5-a-hosted-device-can-pass-for-a-browser.md) | A hosted device could pass for a browser | fixed | `SignInKeysTest.aHostedDeviceCannotPassForABrowser` | None |
| [X14](x14-restore-takes-no-files.md) | `restore` into an existing folder took no files | fixed | `FileServingIT.backupsWorkWhileFilesAreHandedOverAndBringThemToARunningNode`, `FileCustodyTest.aRunningNodeTakesTheFilesOfABackup` | A server looks for that folder every 5 s, and a phone every minute |
| [X15](x15-venue-make-refuses-postgres.md) | `venue make` refused the history of a home server on PostgreSQL | fixed | `PostgresIT.aReplacementGetsItsBansFromItsHistory` | The command copies that server's events to a temporary store |
| [X20](x20-thin-wifi-collapses.md) | Thirty phones that shared 16 kbit/s of Wi-Fi without multicast filled it with upkeep, and messages never arrived | fixed | `SparseTalkTest.thirtyPhonesThatShareSixteenKilobitsAndWaitFiveSecondsForAnAnswerSettleDown`, `thoseThirtyPhonesSettleDownAfterTheirGatewayWasAway` | Where a round trip on Wi-Fi takes over 4 s, a small frame may wait for half of one, and a loss is repaired later; for ten minutes after a slow answer, a phone without a gateway keeps two peers instead of four, and finds them more slowly |
| [X30](x30-small-delay-starves-carried-rooms.md) | A little jitter, or a slightly longer path, starved the rooms that phones only carry for ten minutes or more | fixed | `CrowdedFeedTest.aConnectionThatLosesNothingIsGivenWhatItTakesWhateverTheDelay` | See [no rate for Bluetooth](../no-rate-for-bluetooth.md) |
| [X31](x31-old-pushes-are-sent-again.md) | Two phones that lost sight of each other on Wi-Fi sent each other events of long ago again | fixed | `MeshPeerTest.aPushOfLongAgoIsNotSentAgainToAPeerThatHasForgottenItsNumber` † | None measured |
| [X32](x32-slow-phones-all-become-hubs.md) | Phones that were short of processor time all became hubs, and kept each other too busy to recover | fixed | `OverrunTest`, `LinkQueueTest.itTellsOnceThatItHasDroppedFrames` | For 20 s after it has kept dropping broadcasts unread, a node takes no office, gives way to a hub of a greater name, and as a leaf may wait 20 s to send |
| [X40](x40-made-up-crowd-outlasts-its-forger.md) | A made-up crowd keeps two rooms apart for minutes after its forger has stopped | fixed | `BlockadeTest.twoRoomsThatTouchThroughSilentLeavesAgreeSoonAfterACrowdWasMadeUp`, `soTheyDoIfOnlyThoseTwoLeavesHeardItsForger` | A leaf that forgets true names by mistake sends more beacons until it has heard them again; by reckoning, forged repeats can make a crowd of 300 send three or four times its budget of beacons; no change of format |
| [X41](x41-two-venues-keep-each-other-catching-up.md) | Two venues on one Wi-Fi whose keys begin alike kept each other catching up | fixed | `OtherVenuesTest` | A new kind of packet on the local network, which older builds ignore. Only beside such a venue: a roll call every few seconds, and a beacon from each talking node every 5 s at most. A forger of addresses can cost a node its multicast to another for about two minutes at a time |
| [Y1](y1-busy-venue-never-repairs.md) | While the venue was busy, a missed message was never repaired | fixed | `BusyVenueTest.whatEachSideMissedComesWhileTheTalkGoesOn` | Three new wire items, which earlier versions skip; about 15 bytes a second for each phone under heavy talk; 4 bytes of memory for each event of a compared room |
| [Y2](y2-backlog-jams-the-floor.md) | When the talk eased, the withheld backlog jammed the floor | fixed | `BusyVenueTest.theBacklogOfOtherRoomsTakesOnlySpareAirAndComesInTheEnd` † | In a crowd, rooms that a phone has not joined come at as little as 6,000 bytes a second for all radios in range, and the home server's receipts at 10,000, so both can lag by minutes or more |
| [Y3](y3-request-storm-on-guest-wifi.md) | On guest Wi-Fi the internet's return started a storm of requests | fixed | `FedPhoneTest.anEventThatIsLateDoesNotStartAComparisonOfEverything` | None measured |
| [Y4](y4-keynote-with-pockets.md) | The keynote collapsed on Android's radio with half the phones in pockets | fixed | `SchedulerTest.talkOvertakesARushInItsOwnRoomAndBringsWhatItNeeds` †, `SchedulerTest.lateRepairsOfARushKeepToTheShareAndNewTalkDoesNot` †, `CrowdedConnectionTest.requestsAreRepeatedOnlyOnceTheirAnswersHaveStopped` | After a rush in a crowd, pockets get it at a share of the air, which takes about four minutes with 190 phones |
| [Y5](y5-doorway-unnoticed.md) | Two rooms that touch through two silent people stay apart for ten minutes | fixed | `SparseTalkTest.twoRoomsThatTouchThroughTwoSilentPhonesJoinUp` | Format: two spare bits of the Bluetooth presence, whose version is now 3; a few more beacons where partitions touch |
| [Y6](y6-second-gateway-doubles-airtime.md) | A second gateway in a hall doubled the Bluetooth traffic | fixed | `BusyVenueTest.aSecondGatewayInAHallDoesNotDoubleItsBroadcasts` | None measured |
| [Y20](y20-row-of-phones-lags.md) | At the end of a row of Android phones, messages were minutes late under heavy talk | fixed | `ExtrasTest.messagesAreShownWhileTheTalkGoesOn` | None measured |
| [Y21](y21-carried-messages-are-late.md) | Under heavy talk, what a phone had carried for others was slow to leave it | fixed | `BusyVenueTest.aPhoneThatIsNoMemberHandsOverWhatItHasCarried`, `FedPhoneTest.whatAFormerChildSaidIsNamedToTheNextFeeder` | Four bytes for each event of a child's room, when a phone enters another basin |
| [Y40](y40-jitter-stalls-a-gateways-connections.md) | A second of jitter on Bluetooth connections made a gateway starve its hall | fixed | `StrainedConnectionsTest.aGatewayFeedsItsHallThoughTheDelayVariesByASecond`, `soItDoesForOtherCrowdsAndDelays`, `SharedChannelTest.soItDoesForOneWhoHasManyPeersWaiting` † | A node whose delay has stood well above its aim for 15 s holds its backlog to 1,000 bytes a second until that ends, or proves to be the path |
| [Y41](y41-venue-events-compared-with-feeder-only.md) | Under heavy talk, revocations, new rooms and overdrafts were not compared with every neighbour | fixed | `RoomRoundsTest.aPeerThatIsNoChildIsGivenTheRevocationsAndNewRoomsThatItLacks` †, `RoomRoundsTest.aPeerThatHasMissedAnOverdraftIsToldOfItsProof` † | A node of an earlier version leaves the markers out of its sketch, and is told of them again in each round |
| [Y42](y42-forged-report-of-large-frames.md) | Six forged beacons turned a hall from multicast to unicast for five minutes | fixed | `NeighbourhoodTest.forgedReportsOfLargeFramesAreForgottenWithinTwoMinutes` | A network that really drops large multicast is tried again every minute, not every five; large frames are then lost, and repaired later, until one more report has come, which takes 10 s at most |
| [Y43](y43-forged-storage-claim-lasts.md) | One forged claim that a peer cannot store was believed for good | fixed | `HostileItemsTest.aForgedClaimThatAPeerCannotStoreLapses` | A peer that truly cannot store is relied on again, until its next repeat, if four or five repeats in a row are lost |
| [Y50](y50-small-crowd-falls-behind.md) | A small crowd fell ever further behind in the rooms that it only carried, on an idle channel | fixed | `BusyVenueTest.aSmallCrowdKeepsUpWithRoomsThatItOnlyCarries` † | Below 96 radios, those rooms take up to a quarter of the channel, where they took a twentieth |
| [Y51](y51-old-events-spread-as-talk.md) | When forty phones walked back into a crowded hall, the talk stalled for minutes | fixed | `CrowdedConnectionTest` | In a dense crowd, a message that is already 15 s late travels on as catch-up. In `real-phones`, the p90 before the return rose from between 1.2 and 1.5 s to between 2.1 and 2.6 s. In the calm parts of `changeover` the p99 rose from 7 to 13 s |
| [Y52](y52-detours-outlast-heavy-talk.md) | Twenty busy seconds sent talk the long way round for 15 minutes | fixed | `BusyVenueTest.talkTakesTheShortWayRoundARingAgainSoonAfterABusySpell` | None measured |
| [Y53](y53-floor-jams-after-the-talk.md) | In `summit-floor` the air filled again 40 s after the talk ended, and a few phones were still cut off at the end | fixed | `BusyVenueTest.theAirDoesNotFillAgainWhenTheTalkEndsAndTheCrowdIsFarBehind`, `BusyVenueTest.aCrowdThatIsFarBehindReturnsToTheBroadcastsForATalkInWhichAllTakePart`, `SummitRadiosIT.aRealPhonesRadioKeepsItsPromises` | After heavy talk a crowd keeps to its connections for as long as it is far behind, which in a large hall can be hours. Rooms that a phone has not joined come only at their share of the air: with 90 phones, about half as fast as in the jam. When 280 phones in one room then all talk at 3 messages a second, the p90 is 4.3 s, where it was 2.0 s |
| [Y60](y60-hall-airtime-is-marginal.md) | The scenario `hall` exceeded its airtime on a third of seeds, so a change to sync could turn its gate red by chance | **partly fixed** | `AcceptanceTest` (`hall`), `HubTableTest.aHubIsLeftBehindOnlyIfItFallsSilentInOfficeWhileAnotherIsHeard`; expected to fail: `HarshLinksTest.aPhoneThatLeavesItsHubAsTheTalkEndsSoonGetsTheLastMessage` | In a crowd of over 45, a node that has left hubs behind waits up to 1.5 round trips longer to take office, and hubs that hear each other send half as many mixes unasked; no change of format |
| [Y61](y61-probes-hide-a-node.md) | A stranger who probed a node once a second hid it from every search | fixed | `NeighbourhoodTest.aStrangerWhoProbesEverySecondDoesNotHidePhonesFromEachOther` | None measured |
| [Y62](y62-requests-go-to-those-who-have-left.md) | A phone went on asking a neighbour that was out of range for a message that its own hub held | fixed | `LostSourceTest` | While those who named an event are silent, every second request goes to a node that may not hold it |
| [Y70](y70-slow-clocks-talk-taken-for-catch-up.md) | In a dense crowd, all that a phone with a slow clock said travelled as catch-up | fixed | `CrowdedConnectionTest.talkIsNotOldBecauseItsAuthorsWallClockIsSlow`, `CrowdedConnectionTest.norIsItInARoomWhoseOrderClockIsAhead` | None measured |
| [Y71](y71-second-gateway-repeats-the-hub.md) | A hall's second gateway broadcast what the first was broadcasting anyway | fixed | `BusyVenueTest.aSecondGatewayInAHallDoesNotDoubleItsBroadcasts`, on four seeds | None measured |
| [Y72](y72-end-of-a-catch-up-is-late.md) | The last few events of a long catch-up came seconds late, and held up all the others | fixed | `HallsTest.aLongCatchUpIsSharedAmongTheRadiosThatHaveIt`, `soItIsOnOtherSeeds`, `FecSenderTest`, `LeftoverTest` | For 15 s after a parcel, a hub broadcasts three copies instead of two of a short event that it volunteers outside any parcel |
| [Y73](y73-small-crowd-misses-the-last-names.md) | In a crowd under ten, a phone that missed the end of the talk did not ask for it | fixed | `RestingStreamTest`, `HallsTest.soItIsOnOtherSeeds` | None measured |
| [Y74](y74-child-leaves-a-slow-feed.md) | A phone left its feeder in the middle of a slow backlog, and caught up a minute later | fixed | `BasinTest.aRushThatFillsTheChannelForAMinuteLetsOtherRoomsPass`, on two seeds | After a backlog, talk takes the long way round for up to 20 s more |
| [Y75](y75-free-air-of-one-peer-hides-a-queue.md) | A phone with peers in two places overran the channel in the fuller one | **partly fixed** | `BasinTest` | See [one queue](../one-queue.md) |
| [Y80](y80-backlog-has-no-connections.md) | A hall of listeners had no connections that led to its backlog | fixed | `CarriedRoomsTest.phonesThatListenToSlowBroadcastsFindConnectionsThatBringTheBacklog`, `CrowdedFeedTest.aListenerThatIsFarBehindItsHubLooksForMorePeersForAWhile` † | While a long backlog lasts, and for a minute more, a listener and a gateway keep four connections instead of one and none |
| [Y81](y81-trickle-holds-carried-rooms.md) | A trickle of wanted catch-up halved the air of the rooms that a crowd only carries | fixed | `CrowdedFeedTest.oneWantedEventHoldsUpTheRestOnlyBriefly` †, `CrowdedFeedTest.aChildGetsItsWholeShare` | Those rooms now take the whole share of the air that they were meant to have |
| [Y82](y82-delay-holds-carried-rooms.md) | In a crowd, a longer path or jitter stopped the rooms that it only carries | fixed | `CrowdedFeedTest.aSlightlyLongerPathDoesNotHoldTheBacklogForGood`, `CrowdedFeedTest.aMuchLongerPathDoesNotHoldTheBacklogForGood` | A true queue that is short, and steady for 30 s, now lets those rooms have their share on trial |
| [Y83](y83-child-and-feeder-compare-differently.md) | A pocketed phone sent digests to a feeder that compared only by room | fixed | `CrowdedFeedTest.aPocketedPhoneThatSightsFewOfTheCrowdComparesByRoomWhenItsFeederDoes` † | A false feeder can make its child compare by room outside a crowd too, as it could with a false stand. That ends when it has brought nothing for a minute and the child has another peer |
| [Y84](y84-attack-too-long-to-send.md) | The lab's attacker could not send a frame as long as an honest one | fixed | `TransmitterTest` | None |
| [Y85](y85-jitter-is-forgotten.md) | Under heavy jitter, a crowd gets the rooms that it only carries in fits and starts | fixed | `CrowdedFeedTest.jitterDoesNotHoldTheBacklogAgainAndAgain` | None |
| [Y90](y90-carried-room-waits-for-its-turn.md) | Under heavy talk, one missed event of a room that a phone only carries can stay missing for minutes | fixed | `BusyVenueTest.soItDoesWhateverTheSeed`, `soDoesACrowdOfTwentySix` | In a crowd of 16 to 24 under heavy talk, a phone sends its feeder four sketches of carried rooms in a round, instead of one |
| [Y91](y91-overrun-relays-take-no-office.md) | Phones that drop a frame now and then take no office, even where nobody else can relay | **partly fixed** | `OverrunRowTest.soItDoesThoughEachDropsAFrameNowAndThen`, `soItDoesThoughEachDropsAFrameEverySecond`; expected to fail: `soItDoesThoughEachAlsoHearsFourWhoCannotRelay` | A node that is short of processor time notices that 2 s later; four or five very slow phones in one cell take up to 30% longer to catch up |
| [Y92](y92-crowd-without-gateway-keeps-to-connections.md) | After heavy talk, a crowd that has lost its gateway sends its own talk over connections, and fills the channel | fixed | `BusyVenueTest.soDoesOneThatHasLostItsGateway` | Such a crowd returns to the broadcasts for lighter talk, and its hubs may then broadcast some of the backlog |
| [Y93](y93-summit-on-connections-ends-unfinished.md) | In `summit-links` one phone is still catching up on the announcements when the scenario ends | **partly fixed** | `SummitRadiosIT.connectionsAloneLoseNothingAndKeepTheOrder`; expected to fail: `connectionsAloneKeepTheirPromises`. The tests of the rate went with it | Answers to requests share the rate with what peers want, and rooms that a phone only carries get less of a full channel. Both come later. On lossy connections, answers keep to the rate for a minute after the channel was full, and a longer path is learnt later if a queue comes and goes on top of it |
| [Y99](y99-lone-phone-waits-out-a-hung-dial.md) | A phone with no neighbour waited ten seconds for a dial that had hung | fixed | `BluetoothTest.aPhoneWithNoNeighbourGivesUpSoonerButOnlyOnce`, `CrowdTest.aCrowdStaysOneMeshWhilePhonesArriveAndLeave` | On a radio whose dials take over 7 s, a lone phone's first dial is wasted |
| [Y100](y100-full-peer-waits-for-what-it-dropped.md) | After a moment with a full disk, a phone on a Bluetooth connection showed no new talk for over a minute | fixed | `LosslessConnectionTest.butNotIfThePeerHadNoRoomForIt` | None measured |
| [Y101](y101-spare-connections-are-given-up.md) | Pocketed phones gave up connections that they could not make again | fixed | `FuzzTest.whatOnceFailed`, with `two-tables` | A connection between two pocketed phones at the very edge of their range again takes air while nobody talks (K9) |
| [Y102](y102-wide-hall-costs-air.md) | A wide hall of 100 phones sends over three times the message bytes | **partly fixed** | `FuzzTest.whatOnceFailed`, with `wide-hall-taken-for-a-row`; expected to fail: `OpenBugsTest.aWideHallSendsAtMostThreeTimesTheMessageBytes` | Talk across six to nine Bluetooth cells in a row misses its 10 s again (K21) |
| [Y107](y107-lossless-connections-overrun-the-channel.md) | On connections that lose nothing, a backlog can still outrun the rate of a congested channel | the rate is gone | None | See [no rate for Bluetooth](../no-rate-for-bluetooth.md) |
| [Y108](y108-talk-is-late-after-a-burst.md) | After a burst on lossy Bluetooth connections, new talk misses its 10 s | fixed | `OpenBugsTest.talkIsInTimeSoonAfterABurstOnLossyConnections` | See [one queue](../one-queue.md) |
| [PR1](pr1-a-silent-author-is-never-asked.md) | A node behind a hub that gives only stubs did not ask the silent author | fixed | `ErasureTest.aHubThatGivesOnlyStubsIsGoneAroundWhateverTheSeed` | One request in 5 s for each such stub |
| [PR2](pr2-a-ban-does-not-wait-for-a-parcel.md) | A ban from an old store was signed while its subject's talk was arriving | fixed, but for an image whose catch-up brings nothing for a minute | `RecoveryTest.orIfNoneOfItComesForHalfAMinute`; `aBanFromAnOldStoreKeepsWhatSheHadSeenWhateverTheClocksSay`, on one draw | False shares can hold a ban up for 28 s, and a liar after a reboot for a minute |
| [nf1](nf1-a-test-takes-a-report-for-an-absence.md) | A test took a home server's report for its absence | fixed | `MonitoringIT.aHomeServerThatDiesIsNamedByTheOther` | The test waits up to 10 s longer |
| [nf2](nf2-a-test-bans-a-reporter-too-soon.md) | A test banned a reporter before her text had been sent | fixed | `ReportsIT.aReportThatNobodyHasOpenedOutlastsItsReportersBan` | None |
| [aq1](aq1-a-signed-out-member-is-left-out.md) | A message to someone who had signed out could never be read | fixed | `OwedKeysTest`, `OwedKeysIT` | A badge's next device reads what was written while it had none; a writer's page asks every 10 s meanwhile |
| [aq2](aq2-a-sign-out-takes-a-lone-key.md) | A writer's sign-out took the only key to her message | fixed | `OwedKeysIT`, `OwedKeysTest.aBrowsersNextDeviceTakesOverALoneKeyWhichThenStillHasOneHolder`, `readers.test.ts` | That key is locked to the badge in that browser until it is given |
| [aq4](aq4-a-report-needs-its-writers-page.md) | A report that is filed before any organiser has signed in needs its writer's page again | open | `OwedKeysTest.someoneWhoHadNotSignedInReadsThoughTheWriterNeverReturns`, expected to fail | None |
| [aq5](aq5-a-device-beyond-a-split.md) | A second device that signs in beyond a split misses what is written meanwhile | open | `OwedKeysTest.aSecondDeviceThatSignedInBeyondASplitReadsWhatWasWrittenAfterThat`, expected to fail | None |
| [aq7](aq7-a-ban-takes-a-report-away.md) | A reporter's ban from the venue took her report out of the queue | fixed | `ReportTest.aReportOutlastsItsReportersBanFromTheVenue`, `ReportsIT.aReportThatNobodyHasOpenedOutlastsItsReportersBan` | A ban no longer clears a flood of reports |
| [aq8](aq8-a-block-hides-a-report.md) | An organiser's block hid a report | fixed | `ReportTest.anOrganiserWhoHasBlockedSomeoneStillGetsHerReportAndNothingElse`, `screening.test.ts` | A blocked person can reach an organiser by a report |
| [aq9](aq9-a-blocked-person-speaks-in-names.md) | A blocked person could still speak through names | fixed | `screening.test.ts`, "a blocked person's later names for himself and a room show in no browser" | A new browser, and the directory, show no name that he gave |
| [aq13, cx4](aq13-count-confirms-an-edit.md) | The count of an alarm confirmed words that a gateway lacked | fixed | `ShowingsTest.anEditIsCountedAnewAndAServerThatIsCutOffHasNotConfirmedIt` | A question among the servers has 20 bytes more. Each page reports again after an edit |
| [aq14](aq14-an-earlier-correction-beats-a-later-edit.md) | An earlier correction beat a later edit | fixed | `UrgentRegisterTest.ofAnEditAndACorrectionBeyondASplitTheLaterWins`, and the two tests after it | An organiser's edit of a replaced wording puts it back in force, also without a split |
| [aq15](aq15-count-leaves-out-the-home-server.md) | The count of an alarm left out a home server that had not had it | fixed | `ReachTest` | None |
| [aq18](aq18-chair-cannot-be-dismissed.md) | A hall's chair cannot be dismissed where she was named | fixed | `polls.test.ts`, and `StageIT` for the list | None |
| [aq19](aq19-a-late-vote-vanishes.md) | A vote that came after the close vanished with no word | fixed | `polls.test.ts`, "whoever's last ballot is ordered after the closing is told so" | None |
| [ca1](ca1-private-message-leaves-without-its-invitation.md) | A private message left without its invitation | fixed | `OneLossTest`, `OpenInvitationsTest` | 20 bytes for each inviter in one of 17 posts, while an invitation is open |
| [ca2](ca2-visitor-holds-talk-and-never-hands-it-over.md) | A visitor held a group's talk, and never handed it over | partly fixed | `VisitorTest` | Offers on a Wi-Fi with no server |
| [ca3](ca3-deposit-leaves-out-the-rooms-start.md) | A deposit left out the start of the room | fixed | `OneLossTest` | Larger deposits until a member's first event in a room is at home |
| [ca4](ca4-invitation-stays-on-the-carrier.md) | A carrier held the invitation, and never handed it over | fixed | `OneLossTest` | As ca1 |
| [closing](closing-puts-members-out-for-good.md) | A closing that had not seen a join puts that member out for good | fixed | `FarBehindSignerTest`, `WitnessedJoinsTest` | Rules 6. A stolen server can let anyone into a once public room |
| [cx1](cx1-appointment-counts-backwards.md) | An appointment counts backwards | fixed | `StageTest.onlyWhatSheDidWithinATermCounts`, `polls.test.ts` | 80 bytes for each change of office |
| [cx2](cx2-pushes-follow-an-older-choice.md) | Pushes follow an older choice | fixed | `NotifierTest.ofTheRecordAndTheSubscriptionTheLaterChoiceCounts`, and that of se2 | A subscription has up to 2 kB more |
| [cx5](cx5-screen-brings-back-an-alarm.md) | A screen brought back an alarm that was deleted or ended | fixed | `watcher.test.ts`, "among hosts that are behind"; `ScreenTest.aScreenThatOpensLaterIsToldOfEachEndAndDeletion` | An answer has about 200 bytes more for each of the last 32 ended announcements |
| [cx6](cx6-screen-leaves-for-a-deleted-question.md) | A screen went on showing a question that was deleted | fixed | `watcher.test.ts`, "among hosts that are behind"; `ScreenTest.itNamesTheActThatTookAQuestionOff` | A question that is approved again comes back half a second later |
| [cx7](cx7-screen-ends-for-good.md) | A room that was private for seconds ended its screen for good | fixed | `ScreenTest.aRoomThatIsPrivateLosesItsStageAndKeepsItsAlarms` | None |
| [cx8](cx8-the-list-miscounts-a-poll.md) | The chair's list miscounts a poll | fixed | `polls.test.ts` | No counts while a page rereads a gap |
| [cx9, cx21](cx9-cx21-an-unblock-and-the-last-marks-are-missed.md) | A page misses an unblock, and signing out drops the last marks | fixed | `choices.test.ts`, for cx9 only | Signing out can take a second longer |
| [cx10, aq20](cx10-a-repeated-decision-undoes-itself.md) | A chair's second tap cancelled her first | fixed | `outbox.test.ts`, "however often ballots and decisions are repeated" | A decision that is repeated after another one is sent twice |
| [cx11](cx11-a-page-gives-up-on-a-key.md) | A page gave up on a key that it owed | fixed | `readers.test.ts`, "a page goes on asking what it owes, however long it is offline" | Retries while offline |
| [cx12](cx12-screen-stays-at-a-cut-off-gateway.md) | A screen stayed at a gateway that was cut off, and never showed the alarm | fixed | `watcher.test.ts`, "a screen leaves a gateway that has neighbours but no way home", and the property test there | Each screen asks every other host once in 5 s, also while its own is well |
| [cx14](cx14-a-slow-gateway-loses-a-block.md) | A gateway with a slow clock loses a block | fixed | `OwnStateTest.aGatewayWithASlowClockDatesABlockByTheVenuesTime` | None |
| [cx15](cx15-a-refused-block-passes-for-stored.md) | A refused block passes for a stored one | fixed | `OwnRecordTest.aBlockIsTakenWhenHerSettingsAreFullAndNoChoicePushesOutAnother`, `choices.test.ts` | A choice beyond 96 KiB is refused, where it pushed out the oldest |
| [cx16](cx16-old-read-marks-push-out-new-ones.md) | Old read marks push out new ones | fixed | `OwnRecordTest.oldMarksThatComeBackPushOutNoNewOnes` | None |
| [cx19, ot17](cx19-ot17-an-erasure-leaves-her-notes.md) | An erasure leaves her push settings, or all her record after an upgrade | fixed | `ErasureTest.soDoAllHerOtherNotesEvenIfAnEarlierReleaseHasLeftThem` | A start looks once at the notes of those who are erased |
| [fk1](fk1-backups-fill-the-disk.md) | The hourly backups filled the disk | fixed | `RotationTest`, `HourlyBackupIT` | A small disk keeps fewer than a day's backups, and one with under 640 MB free gets none |
| [fk2, fk7, aq22, aq23](fk2-a-talk-loses-its-identity.md) | A talk lost its stars and questions, or was called cancelled | fixed | `ProgrammeTest.aSessionsSlotsKeepTheirKeysThoughPretalxNumbersThemAnew`, `aTalkWhoseTimeCannotBeReadStaysAsItWas`, `aProgrammeThatRunsLateKeepsItsMarks` | 25 bytes in a talk whose id has changed |
| [fk3](fk3-poster-false-opens-the-venue.md) | `poster = false` opens the venue | fixed | `PosterVenueTest.aMistakeNamesItsLine` | Words such as `true` or `open` are refused |
| [fk9](fk9-the-programme-spends-the-allowance.md) | A changing programme spent the venue's allowance, and then no badge could be made | fixed | `ProgrammeTest.aChangedAbstractRewritesTwoPagesAtMost`, `abstractsThatChangeWithoutEndNeverStopTheTalksOrTheBadges` | After about 13 MB of changes the abstracts are no longer updated |
| [fk10, cx20](fk10-vote-waits-behind-slow-mode.md) | A vote and a deletion waited behind a slowed message | fixed | `outbox.test.ts`, "votes, marks and deletions pass a slowed message" | A reaction can be ordered before a slowed message that was written earlier |
| [gu1](gu1-deep-read-marks-stop-the-node.md) | One request with nested read marks stops a server | fixed | `StoringFuzzTest` | An ignore list and `m.tag` lose the fields that Matrix does not define |
| [gu2](gu2-a-nested-subscription-silences-alarms.md) | One nested push subscription silences the alarms, and stops the home server | fixed | `NotifierTest.noSettingsThatAreTakenKeepAnAlarmFromSomeoneElse`, `NotifierTest.aStoredSubscriptionThatCannotBeReadIsSkippedAndCanBeRenewed`, `ReadersTest.aNodeOutlivesATaskThatThrowsAndRefusesANoteThatCannotBeMade` | A revoked or banned device cannot subscribe |
| [gu3](gu3-a-long-ignore-list-spoils-the-line.md) | One long ignore list keeps everyone's own state from leaving a gateway | fixed | `AccountReplicationTest.aChangeThatIsTooLargeToSendHoldsUpNobodyElses`, `BatchCodecTest.oneThatFollowsABatchWhichWasNotReadIsRefused` | Four bytes for each deflated batch; an ignore list must name users |
| [gu4](gu4-a-moderator-reopens-the-poster.md) | A moderator of the announcements reopens the poster | fixed | `RightsTest.inTheAnnouncements`, `RightsTest.thePosterHeedsNoModeratorWhoseClientSignsAllTheSame` | She can no longer rename or archive the announcements |
| [gu5](gu5-a-moderators-first-act-ends-an-alarm.md) | A moderator's first act in the announcements passes all their guards | fixed | `RightsTest.inTheAnnouncements` | None |
| [gu6](gu6-a-member-wipes-the-urgent-count.md) | Any member wipes the count of an urgent announcement | fixed | `ShowingsTest.anAttendeesPinInHerOwnRoomIsNotCounted` | None |
| [gu7, aq29](gu7-a-stopped-guest-still-reaches-people.md) | A guest whose posts are stopped still reaches people | fixed | `RightsTest.whileGuestsAreStopped` | Stopped guests cannot change their names |
| [gu8](gu8-one-far-talk-blanks-every-screen.md) | One talk with an absurd year blanked every screen, alarms included | fixed | `ScreenTest.aTalkInAnAbsurdYearHidesNeitherAnAlarmNorAnotherTalk`, `aProgrammeThatCannotBeReadHidesNoAlarm` | None |
| [gu9, gu10](gu9-a-bad-schedule-stops-venue-make.md) | Half an emoji in a schedule stopped `venue make` | partly fixed: the emoji and the dates | `ProgrammeTest.halfAnEmojiIsDropped` | None |
| [KC1](kc1-join-with-a-held-hint-is-missed.md) | A phone misses a join whose hint it holds | fixed | `SharedHintTest.aJoinThatIsOnlyNamedAmongACrowdsComesWithTheOthers`, `SharedHintTest.whatNewTalkRestsOnIsAskedFor`, `IdCheckTest` | 6 bytes for each list of owed events |
| [KC2, se3, ot13, ot14](kc2-a-power-cut-passes-for-an-old-copy.md) | A power cut, a change of owner or a standby's keys made a whole store look old | fixed | `StoreAgeTest` | None |
| [KC4](kc4-waiting-event-keeps-a-room-in-doubt.md) | An event whose need was lost kept a phone's room in doubt for good | fixed | `WaitingEventsTest` | The mark ends after 2 minutes beside a server, or 15 |
| [KC5](kc5-cut-off-sibling-vouches.md) | A home server that had run on while cut off made a sibling's loss good | fixed | `LostTogetherTest` | One of several home servers now usually waits for every server after a loss, 15 minutes at most |
| [KC9](kc9-server-restores-only-256.md) | A server restores only 256 messages of one person | fixed, but for a server that has spent half of what it may sign | `FarBehindSignerTest`; the reserve: `KeepTest.onePersonGetsOnlySoMuchOfAServersReserve` | Two hostile badges can spend a quarter of that share |
| [KC10](kc10-lost-phone-is-refused.md) | A phone whose badge is revoked as lost cannot bring its earlier talk home | fixed | `RealNodesTest.whatALostBadgeHadSaidStillComesHomeAndItIsGivenNothing`; over a radio, `KeepTest.aLostPhoneThatKnowsOfItsRevocationStillBringsItsEarlierTalkToAHall` | Its stream stays open for 10 s |
| [KC6](kc6-a-gateways-old-disk-counts.md) | A gateway's old disk made a home server's loss good | fixed, but for a home server that has no record of the gateway | `OldGatewayDiskTest` | A restored server waits 15 minutes if a gateway has since gone back to an earlier disk, or was replaced twice |
| [A lost list](a-server-that-lost-its-list-waits-for-nobody.md) | A server that lost its whole folder waited for nobody | fixed where anything shows the loss | `LostFolderTest` | A lone server that has lost its whole folder waits 15 minutes |
| [KC11](kc11-lost-badge-in-a-room-that-runs-ahead.md) | The last talk before a lost badge is hidden where the order runs ahead | fixed | `UnwitnessedTalkTest.aLostBadgesLastTalkIsFoldedThoughTheRoomsOrderRunsAhead` | Rules 6. A finder can put folded text at a room's end |
| [KC12](kc12-edits-and-reactions-are-dropped.md) | After a kick, a mute or a lost badge, earlier edits and reactions that no server had are dropped | partly fixed. Edits are shown folded. Reactions and votes count only once a moderator restores them | `FoldTest.anUnwitnessedEditLiesFoldedBesideAMessageThatCountsAndAReactionIsOffered`, `polls.test.ts`, `RestoreIT`; open: `KeepTest.aReactionFromBeforeAMuteCountsThoughNoServerHadIt` | One field |
| [KC17](kc17-overtaken-after-a-move.md) | A sender who moves has her next message shown before her last | fixed | `BrowserKeyTest.aMessageWaitsBehindItsSendersLastAtAHostThatCannotPlaceThat`, `BrowserKeyTest.butNotBehindOneThatTheBrowserHasGivenUp`, `MovingIT.whatAHostSpoiltIsSentAgainInItsPlaceAndShownOnce`, `roaming.test.ts`, `ReadingTest.aMessageMustNotComeFirstThoughItHasNoLink` | Her later messages wait while the earlier cannot be placed |
| [KC20](kc20-two-stars-stay-apart.md) | Two stars stay apart while the peer that joins them is off | fixed | `NeighbourhoodTest.twoStarsFindEachOtherWhileThePeerThatJoinsThemIsOff`, `NeighbourhoodTest.aLargeStarStaysOneWhileASecondGatewayIsOffAndLosesItsBridgesAfterwards` | Two more peers for some nodes while a configured address is silent |
| [KC49](kc49-members-come-last.md) | A new phone showed 2,766 of a room's 18,148 members for five minutes | partly fixed: they come first from a server on a network, but take over 10 s, and the count is not marked meanwhile | `MembersFirstTest`, `ServingThePastTest` | A new kind of page. Four bytes for each join and enrolment, in each sweep that lacks 10,000 events |
| [li1](li1-a-purge-keeps-postgresql-down.md) | On PostgreSQL, one deleted message could keep the home server down for good | fixed | `PostgresPurgeTest.theNodeCommitsBetweenTheStepsAndACrashAtAnyStepLosesNothing`, `aPurgeWaitsForAnOlderReaderWhoseViewStaysWholeAndForNoWriter` | While a table is copied, each write to it is made twice. The table is a new one afterwards: its grants are carried over, but a publication or an index that an operator added by name is not |
| [li2](li2-a-halls-read-marks-stop-all-talk.md) | One message to a hall of 5,000 has everyone's messages refused | fixed | `OwnRecordTest.aCrowdsMarksReachTheNodeOnlySoManyAtATime`, `OwnRecordTest.aMarkRewritesOnlyItsRoomAndAChoiceNoMarks`, `choices.test.ts` | Marks can wait 10 s and then get 503; in a large room they reach her other devices up to 10 s later; `account/USER` has version 2 |
| [li3](li3-a-gateway-dies-beside-its-damaged-store.md) | A gateway died at every start beside its damaged store | fixed | `RestoredNotesTest` | A salvage writes the notes to the disk once more |
| [li4](li4-a-purge-copies-all-notes-into-memory.md) | One deleted message took a gateway beyond its memory, and stopped it for seconds | fixed for memory, and for deleted messages. A person's erasure still stops the node | `PurgeContract.nothingStaysOfNotesThatGrewAndWereErasedBesideManyEvents`, `SqlitePurgeTest.aDeletedMessageRewritesNoNote` | None for a message |
| [li6](li6-opening-pages-read-all-that-they-missed.md) | Pages that opened in the morning had their host read all that they missed | fixed, but a morning still fills the queue of readings | `AlertsTest.aStretchIsReadOnceForAllWhoSeekMentionsInIt`, `reading.test.ts`, `AppPageIT` | An index of up to a 32nd of the heap. A room with over about 550 unread events opens at its end |
| [li7](li7-blocks-reach-a-gateway-minutes-late.md) | After a crowd has moved, a block reaches their gateway minutes late | fixed | `AccountReplicationTest.aBlockComesBeforeTheMarksOfTwoThousandWhoHaveJustMoved` | Two requests and two digests for each record, where there was one |
| [li9](li9-a-venue-ban-stops-all-talk.md) | A ban from the venue or an erasure holds up all talk | open | None in the build | None yet |
| [ot1, ot15](ot1-ready-before-taken-in.md) | A server that was still taking in its old store said that it had caught up | fixed | `IntakeTest`, `IntakeIT` | No act is signed during an intake |
| [ot2, ot10, ot11](ot2-the-move-forgets-all-but-events.md) | The move to PostgreSQL forgot all but the events | fixed | `StoreCopyTest`, `StoreMoveIT` | The server serves only once the copy is done, where it used to serve a partial history meanwhile |
| [ot3](ot3-stored-forms-changed-without-a-schema.md) | What is stored changed, and the schema's number did not | fixed | `SavedStoresTest`, `StoredStateTest.theStoredFormsChangeOnlyWithTheSchemasNumber` | The first start after the upgrade computes every summary and place again, and an earlier release cannot open the store afterwards |
| [ot4](ot4-a-colleague-inherits-a-ban.md) | `venue make` banned a bystander who shared an email with a nameless ticket | fixed | `PosterVenueTest.aNamelessTicketsBadgeIsNotAColleaguesOnceItsRowIsGone` | None |
| [ot5](ot5-the-poster-takes-every-number.md) | Adding servers gave the poster every badge number that was left | fixed | `PosterVenueTest.serversThatAreAddedOneByOneLeaveAThirdOfTheNumbers` | A server that is added after the budget is spent admits nobody by the poster. A note says so |
| [ot6, ot7, ot8, fk4](ot6-an-installation-is-not-atomic.md) | `harbor install` left broken or foreign files, and reported success | fixed | `InstallFilesTest` | One more start of Java in an installation. A rehearsal's folder must be moved away before the real venue is installed |
| [ot9](ot9-a-store-put-back-is-ignored.md) | A store that was renamed back was never read, taken in or deleted | fixed | `StoreMoveIT.aMoveIsCalledOffByRenamingTheStoreBackIfTheDatabaseNeverAnswered`, `aStoreThatIsPutBackBesideARememberedDatabaseStopsTheStart` | None |
| [ot12](ot12-a-stopped-command-leaves-a-copy.md) | A command that was interrupted left a whole copy of the history | fixed | `RotationTest.whatAKilledCommandLeftGoesButNotWhatARunningOneUses` | None |
| [ot16](ot16-an-old-backup-blocks-again.md) | An earlier backup blocks again someone who was unblocked | fixed | `OwnRecordTest.anEarlierBackupBlocksNobodyWhomSheHadUnblockedBeforeTheUpgrade` | None |
| [ot18](ot18-a-start-deletes-or-overlooks-a-copy.md) | A start deleted the operator's copy of the store, or passed it over in silence | fixed | `StoreSetAsideIT` | A copy that the operator leaves in `data/` keeps erased texts until she deletes it or the event ends. The status page says so |
| [ot19](ot19-one-record-stalls-the-taking-in.md) | One ill-formed record stalls a restore for ever | fixed | `OwnRecordTest.whatCannotBeReadIsSkippedAndTheRestOpens` | None |
| [rc1](rc1-wiped-phone-catches-up-for-ever.md) | A phone that had lost its store was catching up for as long as anyone talked | fixed | `WaitingEventsTest.aWipedPhoneCatchesUpThoughItOverhearsTalkInOtherRooms` | None |
| [rc2](rc2-a-text-that-came-back-is-in-no-sync.md) | Syncs kept a text as it was before its erasure or its return | fixed | `EventJsonCacheTest` | None |
| [rc3](rc3-blocks-do-not-cross-a-trunk.md) | A block does not cross the phone that keeps a venue one conversation | open | None | None |
| [rc4](rc4-mark-stands-still-without-a-line.md) | A gateway with no line never said "reached home" of a message that came in elsewhere | fixed | `CustodyTest.aGatewayWithNoLineLearnsThatAMessageWhichCameInElsewhereIsAtHome` | One row and one question for each such message |
| [se1](se1-one-rule-wipes-out-the-others.md) | One new push rule wipes out all the earlier ones | fixed | `OwnStateTest.aHostThatLacksHerRecordUndoesNoRuleOrTagButThoseThatSheNames`, `OwnRecordTest.herRulesAreInTheOrderThatSheHasGivenThem` | Up to 32 KiB of deleted rules and tags in a record |
| [se2](se2-a-block-has-one-copy.md) | A person's choices have only one copy | fixed | `AccountReplicationTest.aChoiceOfSomeoneWithOneDeviceIsAtTwoServersAtOnceAndOutlivesTheLossOfEachInTurn` | Gateways hold a share of other people's choices, and each choice crosses a line at once; the messages have a byte more |
| [se4](se4-own-state-misses-the-gateway-with-the-line.md) | Own state misses the one gateway that has a line | fixed | `AccountReplicationTest.itFindsTheOneGatewayThatHasALine` | None |
| [se6](se6-no-deleting-after-leaving.md) | Someone who is out of a room cannot delete her message | fixed | `UnwitnessedTalkTest.whoeverIsOutCanDeleteHisOwnTalkAndDoNothingElse` | None |
| [se7](se7-closing-takes-back-an-unban.md) | Closing a room takes back what an unban gave back | fixed | `UnwitnessedTalkTest.aClosingKeepsWhatAnUnbanHadBroughtBack`, and the three after it | Rules 6 |
| [se8](se8-a-phone-makes-a-lost-home-whole.md) | A phone made a home server's loss good | fixed | `WholeOrBehindTest` (the single steps) | 32 bytes for each server in `keys/order` |
| [se10](se10-gateway-without-a-line-never-recovers.md) | A gateway with no line of its own never recovered from a lost store | fixed | `LostGatewayTest` | Gateways exchange logs while a loss is open |
| [se11](se11-restart-keeps-wrong-arrival-times.md) | A restart keeps wrong times of arrival, so a ban hides the wrong talk | fixed | `KeepTest.orThatStartedOnceMoreBeforeItLearntTheTime`, and the three after it | One note |
| [se12](se12-keep-nothing-saves-a-deleted-text.md) | `--keep-nothing` saves a text that its author had deleted | fixed | `UnwitnessedTalkTest.aRevocationThatKeepsNothingSavesNoDeletedText`, `butAThiefErasesNothingThatTheRevocationKeeps` | None |
| [se13](se13-closing-on-a-cut-short-answer.md) | A closing was signed on an answer that was cut short | fixed | `CutGuardTest.aClosingWaitsForAJoinThatDidNotFitAnAnswer` | In a large room a closing waits for a server that lacks older state |
| [se14](se14-a-phone-makes-a-lost-gateway-whole.md) | A phone made a gateway's loss good where there is no home server | fixed | `WholeOrBehindTest` (no home server) | It waits up to 15 minutes for a gateway that is off |
| [sy1](sy1-carrier-leaves-a-chain-behind.md) | A stranger carried only the end of a chain for which she had given a receipt | fixed | `DutyToCarryTest`, `OneLossTest` | Receipts take a quarter more air, which is 0.3% of all |
| [sy2](sy2-invitation-does-not-cross-a-group.md) | With no server, an invitation does not cross one stranger | fixed, in the groups in which rooms are flooded | `PartialPhoneTest.withNoServerInvitationsComeFromTheirWritersThroughAStranger` | One more small query in each flood |
| [sy3](sy3-invitation-with-a-held-hint-never-comes.md) | An invitation whose hint a phone holds never comes | fixed | `SharedHintTest.anInvitationComesWithAllThatItNeeds`, `IdCheckTest` | 6 bytes in a page or an answer with needs; frames change |
| [sy4](sy4-deposits-pass-the-cap.md) | The home server's deposits passed a phone's cap on mobile data | partly fixed | `DepositsTest.aPhoneAtItsCapFetchesNothingOverMobileDataForAReceipt` | A lone home server's messages wait for a phone under its cap |
| [sy5](sy5-bystander-calls-it-delivered.md) | A bystander told the only custodian that a message was delivered | fixed | `DutyToCarryTest`, `OneLossTest` | As sy1 |
| [sy6](sy6-receipt-over-a-gap.md) | A phone with a window gave a receipt for talk that it lacked | fixed | `OneLossTest`, `ChainGapTest` | One look into the index for each chain, once in a run |
| [sy7](sy7-cargo-with-a-held-hint-is-dropped.md) | A server called cargo delivered if it held another event with the same hint | fixed | `CarriedTwinTest` | A new item. Such a message is up to 90 s late |
| [sy9](sy9-three-custodians-drop-a-gateways-talk.md) | Three phones held a lost gateway's talk, and most of it did not arrive | fixed | `DutyToCarryTest`, `OneLossTest` | As sy1 |
| [xa1](xa1-an-unban-opens-talk-after-leaving.md) | A ban and an unban give someone who had left a private room all the talk since she left | fixed | `FormerMemberTest.aBanAndAnUnbanShowNothingFromAfterHerLeave` | A node indexes the joins and leaves of each room in which a ban is read |
| [xa2](xa2-a-deleted-topic-comes-back.md) | A deleted topic comes back in the room's summary | fixed | `OrganiserTest.aDeletedTopicStaysHiddenWhenTheOneAfterItIsWithdrawn` | None |
| [xa3](xa3-evidence-lacks-a-withdrawn-edit.md) | A report's evidence lacks the edits of a withdrawn message | fixed | `ReportTest.theEvidenceOfAWithdrawnMessageHasItsEditsAndIsOnlyForTheStaff` | None |
| [xa4](xa4-an-organiser-is-banned-from-a-public-room.md) | An attendee bans an organiser from a public room, and that keeps her from reading it | partly fixed | `OrganiserTest.sheReadsAPublicRoomWhoseCreatorHasBannedHerBeforeSheJoined`, `aNodeThatKnowsHerSignsNoBanOfHerFromAPublicRoom` | None |
| [xa5](xa5-a-refused-write-joins-a-follower.md) | A follower's refused write signs her join | partly fixed | `UnkeptRoomTest.aFollowersRefusedWriteDoesNotMakeHerAMember` | None |
| [xa6](xa6-an-unban-takes-away-her-own-stay.md) | After a ban and an unban, a former member can read nothing of her own stay | fixed | `FormerMemberTest.aBanAndAnUnbanLeaveHerAllOfHerLastStay` | That of xa1 |
| [xa7](xa7-a-repeated-join-clears-unread-mentions.md) | A repeated join clears a member's unread messages and mentions | fixed | `NotificationsTest.aRepeatedJoinClearsNoCountAndAJoinAfterALeaveDoes` | None |
| [xb1](xb1-a-restart-drops-an-alarms-push.md) | A restart dropped an urgent announcement's push | partly fixed | `NotifierTest.anAlarmThatRunsAtARestartIsPushedAndTakenBackAndOneThatHadEndedIsNot` | A start pushes each running alarm of the last six hours again. Browsers drop the repeat |
| [xb2](xb2-a-mention-is-dropped.md) | A mention is dropped from a message for good | partly fixed | `mentions.test.ts`, "while the list of members is slow" | Such a message lists no ids, so it tells each namesake, and a later change of name changes whom it mentions |
| [xb3](xb3-search-goes-by-a-stale-copy.md) | Search shows a deleted text, and misses the present one | fixed | `returning.test.ts`, "after a long absence" | One or two requests for each hit that was edited before a gap in the page's syncs |
| [xb4](xb4-a-room-vanishes-at-a-host-that-is-behind.md) | A whole room vanishes at a host that is behind | partly fixed | `absent.test.ts`, "a room that she joined on another device" | One request every 30 s for each such room. A room that has really gone leaves the list one round trip later |
| [xb5](xb5-search-misses-what-the-page-shows.md) | Search gives "0 results" for a message that is on the screen | fixed | `returning.test.ts`, "a search finds what the page shows" | None |
| [xb6](xb6-a-retried-push-ignores-a-block.md) | A push that is tried again ignores a block and a mute | fixed | `NotifierTest.aPushThatIsTriedAgainHeedsABlockThatCameMeanwhile` | Each attempt reads the user's subscriptions and choices on the node's thread |
| [xb7](xb7-an-earlier-decision-overtakes-a-later.md) | A chair's earlier decision overtook her later one | fixed | `outbox.test.ts`, "a decision whose target a host lacks" | None |
| [xb8](xb8-a-past-room-keeps-deleted-talk.md) | A past room goes on showing what was deleted | fixed | `RoomsIT.aPastRoomHidesWhatWasDeletedSinceAndShowsNothingNew` | Opening a past room reads again what the page holds of it |
| [xb9](xb9-a-killed-browser-forgets-a-removal.md) | A killed browser gave a key to someone whom it had seen removed | fixed | `readers.test.ts`, "a browser that has lost its shelf in a kill still leaves out whom it saw removed" | One IndexedDB read for each room at a load, and a write at each change of a sealed room's readers |
| [xc1](xc1-an-undone-erasure-wipes-the-desk.md) | An erasure wiped a walk-in from the desk at once, and undoing it did not bring her back | fixed | `DeskTest.aWalkInsLineOutlastsHerErasureForAsLongAsThatCanBeUndone` | Her name and email stay in the desk's ledger for the same day as her texts stay in the store |
| [xc2](xc2-make-brings-back-the-erased.md) | `venue make` gave an erased person a new badge, and published her name again | fixed | `TwoDesksTest.theNextRunGivesNoBadgeToSomeoneWhomTheFolderHasErased` | Someone who was erased and is to come back needs `venue badge` |
| [xc3](xc3-a-change-of-role-unties-a-person.md) | A change of role unties a person's badges: an erasure misses her talk, and the file's moderator gets no level | open | `TwoDesksTest.anOrganiserWhoStepsDownIsStillKnownByBothBadges`, expected to fail | None |
| [xc4](xc4-twin-desks-go-on.md) | Two copies of a desk give two people one number, meet, and neither stops | open | `TwoDesksTest.twoCopiesOfADeskAndItsLedgerStopOnceTheyMeet`, expected to fail | None |
| [xc6](xc6-a-voided-word-comes-back.md) | Turning the poster off and on brought back a word that was voided | fixed | `PosterVenueTest.thereIsNoPosterUnlessTheFileAsksAndNoneOnceItsLineIsGone` | A poster that is turned on again must be printed again |
| [xc7](xc7-make-wipes-the-apps-topic.md) | `venue make` wiped a topic that was set in the app | fixed for the topic | `VenueMakeTest.noTopicInTheFileLeavesTheAppsAlone` | Taking a topic out of the file no longer clears one that was set in the app since |
| [xc8](xc8-a-ban-takes-one-of-two-replacements.md) | A ban from the venue takes only one of two replacements | open | `OrganiserTest.herBanOfOneReplacementFromTheVenueKeepsOutTheOtherToo`, expected to fail | None |
| [xd3](xd3-a-folder-written-back-passes-for-whole.md) | A data folder that was copied back in place passed for whole | fixed. It was a regression of the fix for [KC2](kc2-a-power-cut-passes-for-an-old-copy.md) | `StoreAgeTest.norDoMarksThatWereOverwrittenWithTheirCopy`, and the three cases after it | An empty file in `keys/`, which is renamed at most once a second while events come. A program that copies a running node's folder can find that name gone |
| [xd4](xd4-an-upgraded-home-knows-no-gateways.md) | An upgraded or restored server knew no gateways once it lost its store | fixed. It was a gap in the fix for [se8](se8-a-phone-makes-a-lost-home-whole.md) | `KnownServersTest` | A server reads every enrolment once, at its first start with new or upgraded marks. One more record in `keys/order` |
| [xe1](xe1-a-banned-member-rewrites-his-message.md) | A banned member could change what his message says | fixed for honest clients | `UnwitnessedTalkTest.whoeverIsOutCanDeleteHisOwnTalkAndDoNothingElse` | None |
| [xe2](xe2-a-post-waits-for-others-invitations.md) | A post in a room by invitation waits for other people's invitations | fixed | `BrowserKeyTest.aPostInAClosedRoomWaitsForNobodysInvitation` | A browser that posts while an invitation is not yet at home fetches that inviter's earlier acts in the room, once |
| [xe3](xe3-a-deletion-waits-behind-a-reply.md) | An organiser's deletion did nothing in a cut-off hall while her own last message waited there | fixed | `BrowserKeyTest.aDeletionWaitsBehindNoMessage` | It caused xh4 |
| [xe4](xe4-a-lost-badge-stalls-on-a-thin-line.md) | A lost badge's earlier talk stops coming home on a very thin line | open | None yet | None yet |
| [xf1](xf1-a-second-join-opens-what-she-has-read.md) | A copy of a badge opened what her own device was given, by repeating the join | fixed | `OwedKeysTest` | If a writer beyond a split grants an invitee's other device the key after she has joined, and that joiner is then lost, a second joiner is not given it |
| [xf2](xf2-an-earlier-drop-hides-a-later-decision.md) | An earlier "Set aside" at a gateway that is cut off keeps a later "Put up" off the screen | partly fixed | `watcher.test.ts`, "a question that is put up"; `ScreenTest.itGivesTheOrderOfEachLastMarkSoThatALaterOneCanOverruleAnotherHosts` | About 170 bytes in a screen's answer for each question and poll that it asks about |
| [xf3](xf3-a-withdrawal-appoints.md) | A speaker's withdrawal with no appointment makes her earlier marks count | fixed | `StageTest.aWithdrawalWithNoAppointmentMakesNobodyASpeaker` | None |
| [xg1](xg1-phones-fall-behind-under-jitter.md) | On a Wi-Fi without multicast and with seconds of jitter, a phone or two fall minutes behind | open | `UnevenLinksTest.soItDoesUnderSecondsOfJitter`, expected to fail. `underSecondsOfJitterAllViewsAreEqualInTheEnd` holds that nothing is lost | None yet |
| [xg2](xg2-gates-that-passed-by-their-seed.md) | Four gates miss their limits on a few seeds in a hundred | open | Four gates, each with a known miss | None yet |
| [xg3](xg3-summit-on-connections-is-slower.md) | A summit on connections alone has become slower, and refuses more joins | fixed | `SummitRadiosIT.connectionsAloneLoseNothingAndKeepTheOrder`, `CrowdedCellTest.bystandersOfferLittleCargoWhileTheirGatewayHasNoLine` | On a cut-off group's own Wi-Fi, a partial bystander takes cargo only two minutes after the last delivery |
| [xh1](xh1-a-second-writer-gives-a-copy-the-key.md) | A second writer of a split gave a copy of a badge the key | fixed | `OwedKeysTest.norDoesASecondWriterUnderAnEpochThatOverlookedHer` | That of xf1 |
| [xh2](xh2-a-stay-ends-at-its-later-end.md) | A stay that a split had ended twice was read up to the later end | fixed | `FormerMemberTest.herStayEndsAtTheFirstOfTwoEndsInASplit`, `soItDoesAtALeaveThatComesAfterTheKickWhichWithdrawsIt` | A former member's first reading of a room reads the events about her |
| [xh3](xh3-a-live-copy-passes-for-whole.md) | A folder that was copied while its node ran passed for whole | fixed | `StoreAgeTest.norWithACopyThatHasMissedTheStamp` | None |
| [xh4](xh4-a-deletion-lets-a-message-overtake.md) | A deletion let a browser's next message overtake one that waited | fixed | `BrowserKeyTest.whatDoesNotWaitLetsNoMessageOvertake`, `roaming.test.ts` | A reaction can count before its author's earlier message shows |

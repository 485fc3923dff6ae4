"""Shows that the checks can fail: each lie changes the record a little, and its promise must notice."""

import copy
import multiprocessing

import browser_promises
import client_promises
import promises
from history import NEVER, History

LIES = []
TRUTH = []  # handed to the workers by fork, since it is large
WORKERS = 3


def lie(check):
    return lambda tell: LIES.append((check, tell))


def missed(lines, verdicts):
    """The lies that brought no new complaint."""
    TRUTH[:] = lines, History(lines), verdicts
    with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
        return list(filter(None, pool.map(gets_past, range(len(LIES)), chunksize=1)))


def gets_past(number):
    (lines, honest, verdicts), (check, tell), forgeries = TRUTH, LIES[number], {}

    def alter(line):
        return forgeries.setdefault(id(line), copy.deepcopy(line))

    try:
        tell(honest, alter)
    except (StopIteration, IndexError):
        return f"{tell.__name__}: the record has nothing to doctor"
    doctored, known = History([forgeries.get(id(line), line) for line in lines]), set(verdicts[check.__name__][1])
    return all(case in known for case in check(doctored) if case) and tell.__name__


def lounge(h):
    return next(view for view in h.finals if view["room"] == h.rooms["lounge"] and view["node"] == h.venue["moderator"])


def drop(view, id):
    view["events"] = [event for event in view["events"] if event["id"] != id]


def own_message(h):
    return next(id for id, write in h.confirmed.items() if write["text"] and len(h.attempts[write["transaction"]]) == 1
                and (write["node"], write["room"]) == (h.venue["moderator"], h.rooms["lounge"]))


@lie(promises.survives_restart)
def a_confirmed_message_is_forgotten(h, alter):
    drop(alter(lounge(h)), own_message(h))


@lie(promises.survives_restart)
def a_user_who_is_banned_later_forgets_a_message(h, alter):
    ban = next(removal for removal in h.removals.values() if removal["verb"] == "ban")
    view = [view for view in h.views if (h.users[view["node"]], view["room"]) == (ban["subject"], ban["room"]) and view["t"] < ban["began"]][-1]
    alter(view).update(began=ban["began"] - 0.002, t=ban["began"] - 0.001, events=[])


@lie(promises.reaches_everyone)
def a_message_that_had_left_dies_with_its_sender(h, alter):
    id = next(id for id, write in h.confirmed.items()
              if h.left_at(id) < h.next("lost", write["node"], write["t"]) < NEVER
              and [h.last_disk(holder) for holder in h.possible_holders(write)] == [0])
    for view in h.views:
        if id in promises.ids(view):
            drop(alter(view), id)
    for sync in h.lines["sync"]:
        for room, change in sync["rooms"].items():
            if id in promises.ids(change):
                drop(alter(sync)["rooms"][room], id)


@lie(promises.left_is_true)
def a_message_leaves_a_phone_that_is_alone(h, alter):
    write, island = next((write, island) for island in h.lines["island"] for write in h.confirmed.values()
                         if island["nodes"] == [write["node"]] and "gateway" not in write["node"]
                         and island["began"] <= h.attempts[write["transaction"]][0]["began"] and write["t"] < island["t"] - 0.01)
    alter(h.lines["sync"][0]).update(t=write["t"], delivery={write["id"]: "left_this_device"})


@lie(promises.same_history)
def two_messages_swap(h, alter):
    events = alter(lounge(h))["events"]
    events[-1], events[-2] = events[-2], events[-1]


@lie(promises.same_state)
def one_node_has_another_state(h, alter):
    alter(h.lines["state"][-1])["summary"]["state_digest"] = "0"


@lie(promises.same_state)
def an_old_topic_that_got_no_answer_wins(h, alter):
    old = next(write for write in h.writes if write["verb"] == "topic")
    alter(old)["status"] = None
    for state in h.lines["state"]:
        if state["room"] == old["room"]:
            alter(state)["summary"]["topic"] = old["topic"]


@lie(promises.replies_follow)
def a_reply_comes_without_its_target(h, alter):
    drop(alter(lounge(h)), next(event["target"] for event in lounge(h)["events"] if event["target"]))


@lie(promises.senders_keep_order)
def a_message_overtakes_its_senders_earlier_one(h, alter):
    drop(alter(lounge(h)), own_message(h))


@lie(promises.senders_keep_order)
def a_message_that_was_refused_at_first_is_overtaken(h, alter):
    id = own_message(h)
    write, spare = h.confirmed[id], next(write for write in h.writes if write["verb"] == "join")
    alter(spare).update(write, id=None, status=507, error="CHAT.HARBOR_STORAGE_FULL", began=spare["began"], t=spare["t"])
    drop(alter(lounge(h)), id)


@lie(promises.sync_skips_nothing)
def a_sync_skips_a_message(h, alter):
    room = h.rooms["lounge"]
    sync = [sync for sync in h.lines["sync"] if sync["node"] == h.venue["moderator"]
            and sync["rooms"].get(room, {}).get("events")][-1]
    alter(sync)["rooms"][room]["events"].pop()


@lie(promises.moderation_holds)
def a_node_takes_a_post_after_it_has_shown_a_kick(h, alter):
    kick = next(removal for removal in h.removals.values() if removal["verb"] == "kick")
    write = next(write for write, *_ in h.attempts.values() if write["status"] == 200 and write["room"] == kick["room"]
                 and h.users[write["node"]] == kick["subject"] and write["t"] < h.rejoined_at(kick))
    sync = alter([sync for sync in h.lines["sync"] if sync["node"] == write["node"] and sync["t"] < write["began"]][-1])
    sync["gone"] = [kick["room"]]
    alter(kick)["began"] = sync["t"] - 1


@lie(promises.sync_skips_nothing)
def a_sync_goes_on_after_a_kick(h, alter):
    kick = next(removal for removal in h.removals.values() if removal["verb"] == "kick")
    for write in h.writes:
        if write["verb"] == "join" and write["t"] > kick["t"] and h.users[write["node"]] == kick["subject"]:
            alter(write)["status"] = 403


@lie(promises.sync_skips_nothing)
def a_sync_skips_a_message_and_a_restart_hides_it(h, alter):
    room = h.rooms["lounge"]
    for view in (view for view in h.views if view["room"] == room and h.next("kill", view["node"], view["t"]) < NEVER):
        syncs = h.syncs_of(view)
        after = next((sync["t"] for sync in syncs if sync["began"] > view["t"]), NEVER)
        news = [sync for sync in syncs if sync["t"] <= after < NEVER and room in sync["rooms"]][-1:]
        for sync in news:
            if sync["t"] < view["began"] and sync["rooms"][room]["events"]:
                alter(sync)["rooms"][room]["events"].pop()
                return


@lie(promises.partial_is_not_whole)
def a_wiped_node_hides_that_it_is_behind(h, alter):
    for view in h.lines["view"]:
        if view["catching_up"]:
            alter(view)["catching_up"] = False


@lie(promises.refusals_have_cause)
def a_node_with_room_claims_to_be_full(h, alter):
    alter(h.confirmed[own_message(h)]).update(status=507, error="CHAT.HARBOR_STORAGE_FULL")


def put_off(h, alter, write, said_from):
    """The node is in its first life, refuses the write, and says from some time on that it is catching up."""
    alter(write).update(status=503, error="CHAT.HARBOR_CATCHING_UP", id=None, verdict=None)
    for kill in h.lines["kill"]:
        if kill["node"] == write["node"] and kill["t"] < write["t"]:
            alter(kill)["node"] = "nobody"
    for sync in h.syncs_of(write):
        alter(sync)["status"]["catching_up"] = sync["t"] > said_from


def is_first_phone(h, write):
    return not write["device"] and write["node"] != h.venue["new_device"]


def forbidden_announcement(h):
    return next(write for write in h.writes
                if write["verdict"] == "level_too_low" and write["disk"] == 0 and is_first_phone(h, write))


@lie(promises.refusals_have_cause)
def a_node_that_knows_of_no_gap_claims_to_be_catching_up(h, alter):
    put_off(h, alter, forbidden_announcement(h), said_from=NEVER)


@lie(promises.refusals_have_cause)
def a_node_learns_of_its_gap_only_after_it_refused(h, alter):
    write = forbidden_announcement(h)
    put_off(h, alter, write, said_from=write["t"] + 1)


@lie(promises.refusals_have_cause)
def a_user_is_put_off_by_a_node_that_has_not_seen_the_removal(h, alter):
    write = next(write for write in h.confirmed.values()
                 if promises.is_removed(h, write) and is_first_phone(h, write))
    put_off(h, alter, write, said_from=0)
    for sync in h.syncs_of(write):
        if sync["t"] < write["t"] + 1:
            alter(sync)["gone"] = []


@lie(promises.refusals_have_cause)
def a_disk_that_was_lost_long_ago_is_an_excuse(h, alter):
    write = next(write for write in h.confirmed.values() if write["disk"] > 0 and is_first_phone(h, write) and not promises.lacks_room(h, write))
    put_off(h, alter, write, said_from=NEVER)


@lie(promises.refusals_have_cause)
def a_running_node_does_not_answer_a_read(h, alter):
    alter(lounge(h))["status"] = None


@lie(promises.full_disk_refuses)
def a_full_node_confirms(h, alter):
    for write in h.writes:
        if write["status"] == 507:
            alter(write).update(status=200, id="$0")


@lie(promises.only_what_was_sent)
def a_message_changes_its_sender(h, alter):
    next(event for event in alter(lounge(h))["events"] if event["text"])["sender"] = "@u99:harbor"


@lie(promises.only_what_was_sent)
def a_redaction_that_was_refused_takes_effect(h, alter):
    for write in h.writes:
        if write["verb"] == "send" and write["text"] is None:
            alter(write).update(status=507, error="CHAT.HARBOR_STORAGE_FULL", id=None)


@lie(promises.repeats_are_harmless)
def a_repeat_makes_a_second_event(h, alter):
    alter(next(tries[1] for tries in h.attempts.values() if tries[1:] and tries[0]["id"] and tries[1]["id"]))["id"] = "$0"


@lie(promises.moderation_holds)
def a_banned_user_is_heard(h, alter):
    id, ban = next((id, ban) for ban in h.removals.values() if ban["verb"] == "ban" for id, write in h.confirmed.items()
                   if (h.users[write["node"]], write["room"]) == (ban["subject"], ban["room"])
                   and h.attempts[write["transaction"]][0]["began"] >= ban["t"])
    view = alter(next(view for view in h.finals if view["room"] == ban["room"]))
    view["events"].append(view["events"][-1] | {"id": id})


@lie(promises.doors_are_locked)
def a_door_opens_without_a_token(h, alter):
    alter(next(door for door in h.lines["door"] if door["status"] == 401))["status"] = 200


@lie(promises.secrets_are_kept)
def a_key_is_readable(h, alter):
    alter(h.lines["key file"][0])["mode"] = 0o644


@lie(promises.everyone_recovers)
def a_node_is_behind_for_ever(h, alter):
    alter(lounge(h))["catching_up"] = True


@lie(promises.everyone_recovers)
def the_private_room_is_lost(h, alter):
    view = next(view for view in h.finals if (view["node"], view["room"]) == (h.venue["invited"][1], h.rooms["private"]))
    alter(view).update(status=403, events=None)


def guests_message(h, wanted=lambda write: True):
    return next(write for write in h.confirmed.values() if write["device"] and write["text"] and write["room"] == h.rooms["lounge"]
                and len(h.attempts[write["transaction"]]) == 1 and wanted(write))


@lie(promises.reaches_everyone)
def a_guests_message_dies_with_its_host(h, alter):
    drop(alter(lounge(h)), guests_message(h, lambda write: write["id"] in promises.ids(lounge(h)))["id"])


@lie(promises.only_what_was_sent)
def a_guest_speaks_as_its_host(h, alter):
    write = guests_message(h, lambda write: any(event["id"] == write["id"] and event["text"] for event in lounge(h)["events"]))
    next(event for event in alter(lounge(h))["events"] if event["id"] == write["id"])["sender"] = h.users[h.host(write["node"])]


@lie(promises.left_is_true)
def a_message_leaves_a_host_that_is_cut_off(h, alter):
    write = guests_message(h, lambda write: any(island["offline"] and island["nodes"] == [h.host(write["node"])]
                                                and island["began"] < write["began"] and write["t"] < island["t"]
                                                for island in h.lines["island"]))
    alter(h.lines["sync"][0]).update(t=write["t"], delivery={write["id"]: "left_this_device"})


@lie(promises.refusals_have_cause)
def a_guest_is_put_off_by_a_host_that_knows_of_no_gap(h, alter):
    write = guests_message(h, lambda write: not promises.lacks_room(h, write))
    put_off(h, alter, write, said_from=NEVER)
    for sync in h.syncs_of(write | {"node": h.host(write["node"])}):
        alter(sync)["status"]["catching_up"] = False


@lie(promises.partial_is_not_whole)
def a_wiped_host_hides_from_its_guests_that_it_is_behind(h, alter):
    for sync in h.lines["sync"]:
        if sync["node"] in h.venue["hosts"] and sync["status"]["catching_up"]:
            alter(sync)["status"]["catching_up"] = False


@lie(promises.doors_are_locked)
def a_guest_is_shown_the_private_room_of_the_guest_beside_it(h, alter):
    view = next(view for view in h.finals if view["room"] == h.rooms["private"] and view["node"] in h.venue["hosts"])
    alter(view)["node"] = next(name for name in h.venue["hosts"] if name not in h.venue["invited"])


@lie(client_promises.guests_stay_signed_in)
def a_restart_signs_a_guest_out(h, alter):
    alter(next(line for line in h.lines["whoami"] if line["status"] == 200))["status"] = 401


@lie(client_promises.guests_stay_signed_in)
def a_guest_gets_anothers_session(h, alter):
    alter(next(line for line in h.lines["whoami"] if line["status"] == 200))["user"] = h.users["home"]


@lie(client_promises.one_device_for_each_disk)
def a_restart_gives_a_guest_a_second_device(h, alter):
    alter([line for line in h.lines["offer"] if line["disk"] == 0][-1])["device"] = "another"


@lie(client_promises.one_device_for_each_disk)
def a_key_outlives_its_chain(h, alter):
    new = next(line for line in h.lines["signed in"] if h.loss_before(line)["how"] == "wipe")
    alter(new)["device"] = next(line["device"] for line in h.lines["signed in"] if line["node"] == new["node"])


@lie(client_promises.guests_do_not_fork)
def a_restored_host_signs_before_it_has_the_guests_past(h, alter):
    write, old = next((write, old) for write in h.confirmed.values()
                      if write["device"] and h.loss_before(write)["how"] == "restore" and write["id"] in promises.ids(lounge(h))
                      for old in promises.past_before(h, h.loss_before(write))[write["room"]]
                      if h.confirmed.get(old, {}).get("device") == write["device"])
    drop(alter(next(view for view in h.views if write["id"] in promises.ids(view))), old)


def last_plain_news(h):
    """Of a stock client that is read at the end."""
    return [sync for sync in h.lines["stock"]
            if h.host(sync["node"]) != "home" and len(sync["rooms"].get(h.rooms["lounge"], {}).get("added", [])) > 1][-1]


@lie(client_promises.stock_skips_nothing)
def a_plain_sync_skips_a_message_and_a_reading_hides_it(h, alter):
    room = h.rooms["lounge"]
    view = next(view for view in h.views if view["node"] in h.venue["stock"] and view["room"] == room
                and client_promises.messages(view["events"])
                and any((sync["node"], sync["disk"]) == (view["node"], view["disk"]) and view["t"] < sync["began"] for sync in h.lines["stock"]))
    id = client_promises.messages(view["events"])[0]["id"]
    for sync in h.lines["stock"]:
        if sync["node"] == view["node"] and sync["disk"] == view["disk"] and id in sync["rooms"].get(room, {}).get("added", []):
            alter(sync)["rooms"][room]["added"] = ["$0" if each == id else each for each in sync["rooms"][room]["added"]]


@lie(client_promises.stock_comes_to_order)
def a_late_message_stays_at_the_bottom(h, alter):
    added = alter(last_plain_news(h))["rooms"][h.rooms["lounge"]]["added"]
    added.append(added.pop(0))


@lie(client_promises.stock_comes_to_order)
def a_mark_never_goes(h, alter):
    name = last_plain_news(h)["node"]
    alter([sync for sync in h.lines["stock"] if sync["node"] == name][-1])["marked"] = [own_message(h)]


@lie(client_promises.stock_marks_are_true)
def an_unsent_message_has_no_mark(h, alter):
    for sync in h.lines["stock"]:
        if sync["marked"]:
            alter(sync)["marked"] = []


@lie(client_promises.stock_marks_are_true)
def a_mark_goes_before_its_message_does(h, alter):
    for sync in h.lines["stock"]:
        if sync["marked"]:
            alter(sync)["unmarked"] = sync["marked"]


@lie(client_promises.stock_marks_are_true)
def somebody_else_sees_the_mark(h, alter):
    alter(h.lines["stock"][-1])["marked"] = [own_message(h)]


def final_search(h):
    return next(search for search in h.lines["search"] if search["final"] and search["node"] not in h.venue["invited"])


@lie(client_promises.search_is_true)
def a_search_misses_a_message(h, alter):
    alter(final_search(h))["found"].pop()


@lie(client_promises.search_is_true)
def a_search_finds_a_private_message(h, alter):
    event = final_search(h)["found"][0] | {"id": "$0", "room": h.rooms["private"]}
    alter(final_search(h)).update(final=False, found=[event])


@lie(client_promises.exports_are_true)
def an_export_keeps_a_deleted_text(h, alter):
    export = next(export for export in h.lines["export"] if export["final"])
    next(line for line in alter(export)["lines"] if line.get("removed"))["text"] = "talk"


@lie(client_promises.exports_are_true)
def an_export_from_an_old_disk_passes_for_whole(h, alter):
    for export in h.lines["export"]:
        if not export["final"]:
            alter(export).update(warnings=[], lines=[])


@lie(promises.follows_what_was_seen)
def a_last_word_comes_before_what_was_on_the_screen(h, alter):
    alter(next(write for write in h.confirmed.values() if write.get("last") and write["node"] == h.venue["moderator"]))["id"] = "$0"
    alter(lounge(h))["events"].insert(0, lounge(h)["events"][-1] | {"id": "$0", "order": "0"})


@lie(promises.times_are_the_senders)
def a_fast_clock_changes_anothers_time(h, alter):
    next(event for event in alter(lounge(h))["events"] if event["id"] == own_message(h))["stamp"] += 3_600_000


def browsers_last_word(h):
    signed = next(signed for signed in h.lines["signed"] if signed["last"])
    return signed, browser_promises.ids_by_name(h)[signed["name"]]


@lie(browser_promises.browsers_lose_nothing)
def a_browsers_message_is_lost(h, alter):
    drop(alter(lounge(h)), browsers_last_word(h)[1])


@lie(browser_promises.browsers_lose_nothing)
def a_second_host_makes_a_second_event(h, alter):
    alter(h.lines["uploaded"][0])["id"] = "$0"


@lie(browser_promises.browsers_keep_order)
def a_browsers_last_word_comes_too_early(h, alter):
    last, _ = browsers_last_word(h)
    first = next(signed for signed in h.lines["signed"] if (signed["node"], signed["room"]) == (last["node"], last["room"]))
    alter(first)["name"], alter(last)["name"] = last["name"], first["name"]


@lie(browser_promises.browsers_are_served)
def a_new_host_forbids_a_member(h, alter):
    alter(next(line for line in h.lines["browser"] if line["verb"] == "draft")).update(status=403, error="M_FORBIDDEN")

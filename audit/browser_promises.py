"""What is promised to a browser that keeps its own key. What it says is held to the checks of history and order in promises.py too."""

from browser import Browser
from promises import at, promise, was_full, went_down


def ids_by_name(h):
    return {line["name"]: line["id"] for line in h.lines["uploaded"]}


@promise
def browsers_lose_nothing(h):
    """Each signed message is one event at every host, and all show it in the end."""
    ids = ids_by_name(h)
    for line in h.lines["uploaded"]:
        yield line["id"] != ids[line["name"]] and f"{at(line)} one message is two events"
        yield line["verdict"] not in ("accepted", "waiting") and f"{at(line)} {line['host']} called {line['id']} {line['verdict']}"
    finals = [(view, {event["id"] for event in view["events"]}) for view in h.finals]
    for signed in h.lines["signed"]:
        room = signed["room"]
        lacking = [view["node"] for view, has in finals if view["room"] == room and ids.get(signed["name"]) not in has]
        yield lacking and f"{at(signed)} '{signed['text']}', drafted by {signed['host']}, never reached {len(lacking)} readers"
    for name in h.browsers:
        yield not any(signed["node"] == name and signed["last"] for signed in h.lines["signed"]) and f"{name} could not speak at the end"


@promise
def browsers_keep_order(h):
    ids, last = ids_by_name(h), {}
    for signed in h.lines["signed"]:
        if event := h.events.get(ids.get(signed["name"])):
            before = last.get((signed["node"], signed["room"]))
            if before:
                yield before["order"] > event["order"] and f"{at(signed)} {event['id']} is ordered before {before['id']}"
            last[signed["node"], signed["room"]] = event


@promise
def browsers_are_served(h):
    """A member is never forbidden, at whichever host. Silence and other refusals have their stated cause."""
    for line in h.lines["browser"]:
        request = line | {"node": line["host"]}
        excused = {200: lambda: True, 428: lambda: line["verb"] in ("join", "draft"),
                   None: lambda: went_down(h, request) or line["t"] - line["began"] >= Browser.patience_s,
                   404: lambda: line.get("target") and h.may_be_withdrawn(line["target"], line["room"]),
                   503: lambda: line["error"] == "CHAT.HARBOR_CATCHING_UP" and line["verb"] in ("join", "draft"),
                   507: lambda: was_full(h, request)}.get(line["status"])
        yield not (excused and excused()) and f"{at(line)} {line['verb']} at {line['host']} got {line['status']} {line['error']} {line['verdict']}"

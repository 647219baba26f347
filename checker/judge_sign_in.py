"""Judges the sessions and passwords of people who have signed in. Each person signs in once."""

from checker.case import Case, Verdicts, differ
from checker.judge_upheavals import restore_times
from checker.people import GROUP

PROBES = ("session", "session_holdings")


def sessions(case: Case) -> Verdicts:
    """A session and its password work on every node until a sign-out or a restore, and on none from then on."""
    restores, settings = restore_times(case), case.history.answers("set_sign_in")
    for given in case.history.answers("finish_login", "password"):
        person = given.ask["note"]["person"]
        probes = [it for it in case.history.of(*PROBES) if it.ask["note"] == {"person": person, "gave": given.kind}]
        ends = [it for it in case.history.of("logout", "sign_out") if it.ask["note"]["person"] == person]
        # Older disks may lose a new token. The archive has it if it works after a later change was acknowledged.
        later = [change.done for change in settings if given.done < change.sent]
        archived = [probe.done for probe in probes if probe.answered and later and min(later) < probe.sent]
        ended = [end.done for end in ends if not end.undecided]
        ended += [after for before, after in restores if given.done < before]
        in_doubt = [end.sent for end in ends] + [before for before, after in restores if given.sent < after]
        for probe in probes:
            if probe.undecided:
                continue
            if any(time < probe.sent for time in ended):
                yield probe, None if probe.status == 401 else "its session had ended"
            elif any(time < probe.sent for time in archived) and all(probe.done < time for time in in_doubt):
                yield probe, "a valid session was refused" if probe.status == 401 else None


def group_rights(case: Case) -> Verdicts:
    """A person has just the rights that their group has now, and someone in no such group cannot sign in."""
    settings = case.history.of("set_sign_in")
    for probe in case.history.of(*PROBES):
        if probe.undecided or probe.status == 401:
            continue
        last = max((change.sent for change in settings if change.answered and change.done < probe.sent), default=0)
        possible = {
            change.ask["note"]["fund"] for change in settings if last <= change.sent and change.may_precede(probe)
        }
        # A change takes the old fund away at its commit, and gives the new one only once the archive has it.
        grants = [[fund] for fund in possible] + [[]] * (len(possible) > 1)
        if probe.kind == "session" and probe.answered:
            rights = [probe.reply[name] for name in ("name", "role", "funds")]
            is_right = any(rights == [probe.ask["note"]["person"], "analyst", funds] for funds in grants)
        else:
            asked = {probe.ask["fund"]} if "fund" in probe.ask else set()
            is_right = any(probe.status == (200 if asked <= set(funds) else 403) for funds in grants)
        yield probe, None if is_right else f"got {probe.status} {probe.reply}, with the rights to {sorted(possible)}"
    for entry in case.history.of("finish_login"):
        if GROUP not in entry.traits and not entry.undecided:
            yield entry, differ(entry.status, 401)

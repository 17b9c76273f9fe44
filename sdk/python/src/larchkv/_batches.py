"""Divides a batch into waves, so that retries cannot change the order of the commands on one key.

A node keeps that order within one pipeline. But it may refuse one command with TRYAGAIN and apply the next, and a retry
of the first would then come too late. So a command is not sent until those that it must follow have their answers.
"""

from ._calls import Call


def waves(calls: list[Call]) -> list[list[Call]]:
    """Puts each call in the first wave that follows every earlier call on its keys. Reads need not follow reads."""
    all_keys = [key for call in calls for key in call.command.keys]
    if len(set(all_keys)) == len(all_keys):  # The usual case, which this spares most of the cost.
        return [calls]
    result: list[list[Call]] = []
    after_writes: dict[bytes, int] = {}  # For each key, the first wave that follows all its writes so far.
    after_all: dict[bytes, int] = {}  # Likewise, for its reads and writes.
    for call in calls:
        keys, writes = call.command.keys, call.command.writes
        earliest = after_all if writes else after_writes
        wave = 0
        for key in keys:
            if key in earliest:
                wave = max(wave, earliest[key])
        for key in keys:
            if writes:
                after_writes[key] = after_all[key] = wave + 1
            elif after_all.get(key, 0) <= wave:
                after_all[key] = wave + 1
        if wave == len(result):
            result.append([])
        result[wave].append(call)
    return result

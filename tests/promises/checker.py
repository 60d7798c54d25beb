"""The checks of each row of docs/promises.md, and the verdict that they come to."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from tests.promises.calls import (
    adapters,
    commands,
    engines,
    examples,
    gradients,
    guards,
    releases,
    stalls,
    updates,
    versions,
)
from tests.promises.calls.run import Cases, Run
from tests.promises.histories import lineages, liveness, merges, passes, safety
from tests.promises.record import Record

Checks = dict[str, list[Callable[..., Cases]]]

OF_ANY_RUN: Checks = {
    "U2": [safety.updates_once],
    "U5": [passes.server_halves_first],
    "U8": [safety.answers],
    "U14": [merges.updates_have_their_share],
    "U15": [merges.sums_add_up],
    "U16": [
        merges.versions_follow_their_updates,
        merges.steps_follow_their_sums,
        merges.steps_enter_their_versions,
        merges.updates_move_their_versions,
    ],
    "U17": [passes.retraining_is_bounded, passes.replays_add_nothing],
    "U18": [lineages.set_aside_is_counted],
    "U21": [passes.steps_have_company],
    "V2": [safety.versions_forward],
    "V9": [passes.one_replica],
    "G1": [passes.gradients_meet_their_weights],
    "G4": [passes.stamps],
    "G6": [passes.pull_is_bounded, passes.allowances_never_rise],
    "G7": [passes.no_step_is_overtaken],
    "F13": [liveness.rounds_close_on_time],
    "F16": [liveness.no_slot_leaks],
    "R2": [safety.holds_hold],
    "R13": [safety.retired_clusters_rest],
    "R14": [lineages.revocations_end_replicas],
}
"""These read the ledger, the devices' histories and the split servers' logs."""

OF_THE_EMULATOR: Checks = {
    "U4": [safety.examples_once],
    "G5": [safety.nothing_spoilt_is_saved],
    "P1": [safety.no_raw_text_sent],
    "P3": [safety.no_raw_text],
    "F4": [liveness.coverage],
    "F11": [liveness.devices_live_on],
    "F17": [liveness.short_pauses],
    "R15": [liveness.true_report],
}
"""These also read its workload, its capture or its report."""

OF_THE_RIG: Checks = {
    "U1": [updates.recorded_before_acknowledged],
    "U2": [updates.in_one_version],
    "U3": [updates.have_weight],
    "U4": [updates.positions_follow_on],
    "U5": [updates.passes_are_in_versions],
    "U6": [updates.first_answers_are_final],
    "U7": [updates.refused_are_not_merged],
    "U8": [updates.late_are_carried_or_refused],
    "U9": [updates.sent_until_answered],
    "U10": [updates.counts_are_true],
    "U11": [updates.later_tickets_void],
    "U12": [adapters.are_whole],
    "U13": [updates.carried_keep_their_weight],
    "U17": [examples.taught_once],
    "U19": [updates.recounts_are_true],
    "U20": [examples.repeats_are_as_ordered],
    "U21": [gradients.nobody_trains_alone, examples.replayed_were_taught],
    "U22": [engines.steps_hold_their_passes],
    "V1": [versions.numbers_rise],
    "V2": [versions.tickets_never_go_back],
    "V3": [versions.offers_are_not_older],
    "V4": [versions.offers_are_releases],
    "V5": [releases.copies_are_equal, adapters.equal_their_exports],
    "V6": [versions.layers_are_the_tickets],
    "V7": [versions.tickets_never_go_back_after_a_restore],
    "V8": [versions.one_chain],
    "V10": [versions.tickets_are_not_older_than_offers],
    "G1": [gradients.meet_their_predictions, engines.passes_meet_their_weights],
    "G2": [gradients.stale_are_refused],
    "G3": [gradients.repeats_get_the_same_reply],
    "G4": [gradients.no_step_is_skipped],
    "G5": [gradients.poisons_are_refused],
    "G6": [gradients.pulls_are_within_the_allowance],
    "G8": [engines.passes_are_bounded],
    "P1": [examples.none_is_sent],
    "P3": [examples.none_is_stored],
    "P4": [examples.in_one_fingerprint],
    "P5": [guards.secrets_are_replaced],
    "P6": [examples.held_back_are_not_trained],
    "D1": [examples.acknowledged_once],
    "D2": [examples.none_is_skipped],
    "D3": [examples.lost_disks_lose_nothing],
    "D5": [examples.in_their_tasks_cluster],
    "D6": [guards.caps_hold],
    "D7": [stalls.devices_stop_and_resume],
    "D8": [examples.orders_are_carried_out],
    "F2": [stalls.one_fault_pauses_briefly],
    "F3": [stalls.one_fault_stalls_nobody],
    "F4": [stalls.devices_are_merged_in_full],
    "F5": [stalls.silent_devices_stall_nobody],
    "F6": [stalls.versions_come_soon],
    "F8": [commands.scrubs_come_clean],
    "F10": [commands.status_names_a_full_store],
    "F11": [stalls.nothing_crashes],
    "F12": [stalls.restarts_lose_no_leg],
    "F13": [stalls.rounds_close_when_all_are_done],
    "F15": [stalls.silent_servers_are_given_up],
    "F17": [stalls.nothing_waits_long],
    "F22": [stalls.nobody_is_left_out_twice],
    "R1": [adapters.are_no_worse],
    "R2": [releases.holds_go_back_to_a_release],
    "R3": [stalls.verdicts_come, releases.devices_fetch_their_releases],
    "R4": [commands.revoked_get_nothing],
    "R5": [updates.revocations_spare_others],
    "R7": [commands.status_is_true],
    "R9": [versions.tickets_are_archived],
    "R10": [examples.one_cluster_for_each_task],
    "R11": [examples.retired_work_is_merged],
    "R12": [commands.end_with_one_line],
    "R16": [releases.sound_nights_are_not_held],
    "R17": [commands.upgrades_keep_releases],
    "R18": [commands.old_devices_are_told],
    "R19": [releases.devices_keep_the_better, releases.links_move_only_to_confirmed_tasks],
    "R21": [releases.nothing_comes_unapproved],
    "R22": [adapters.match_their_evaluation],
    "R25": [releases.withdrawn_versions_leave_devices],
    "R28": [releases.silence_is_not_consent],
    "S1": [gradients.forgeries_are_refused],
    "S2": [commands.spent_tokens_are_refused],
    "S4": [commands.fresh_tokens_work],
    "S5": [guards.stolen_keys_open_nothing],
    "S6": [guards.hoarders_keep_nobody_out],
}
"""These also read every call that devices made, and what the operator saw."""


@dataclass
class Verdict:
    cases: Counter[str] = field(default_factory=Counter)
    """By row. A check of `histories/` tells only of breaches, so it counts as one case more than those."""
    broken: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def add(self, row: str, cases: Cases) -> None:
        self.cases[row] += 0
        for breach in cases:
            self.cases[row] += 1
            if breach:
                self.broken[row].append(breach)

    @property
    def breaches(self) -> list[str]:
        return [f"{row}: {breach}" for row, its in self.broken.items() for breach in dict.fromkeys(its)]


def judge(record: Record, left_out: Collection[str] = ()) -> Verdict:
    """On every row that this kind of run can show, but for those `left_out`."""
    verdict, is_of_the_rig = Verdict(), isinstance(record, Run)
    for table in OF_ANY_RUN, OF_THE_RIG if is_of_the_rig else OF_THE_EMULATOR:
        for row, checks in table.items():
            for check in checks if row not in left_out else ():
                verdict.add(row, check(record))
                verdict.cases[row] += table is not OF_THE_RIG
    if is_of_the_rig and "R8" not in left_out:
        verdict.add("R8", commands.audit_agrees(record, verdict.broken))
    for each in record.noted("rig_error") if is_of_the_rig else ():  # or a run whose faults never came would pass
        verdict.broken["the rig"].append(each["rig_error"])
    return verdict


def breaches(record: Record, window_allows: bool = True) -> list[str]:
    """A window that is too short on purpose excuses F4."""
    return judge(record, left_out=() if window_allows else ["F4"]).breaches

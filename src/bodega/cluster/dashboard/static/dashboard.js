// Polls snapshot.json and renders it.

import { renderCurves } from "./curves.js";
import { applyUnit, createElement, formatCount, formatQuantity, formatTime, getElement, renderTable, setChildren, setUnit } from "./dom.js";
import { renderMembers } from "./members.js";
import { createPlot } from "./plots.js";

const REFRESH_MILLISECONDS = 2000;
const FETCH_TIMEOUT_MILLISECONDS = 3000;
const MAX_AGE_SECONDS = 12; // A sample of a cluster with unreachable machines takes several seconds.
const SERIES = {
  done_tags_per_second: "Records done per second",
  claim_p99_ms: "Claim latency, p99 (ms)",
  live_member_count: "Live members",
  freed_tag_count: "Records freed for takeover",
};
const LOG_SCALE_SERIES = ["done_tags_per_second", "claim_p99_ms"];
const STATE_NOTES = {
  empty: "No record is registered.",
  waiting: "Registered records remain, and no member is connected.",
  paused: "The run is paused: members submit the work in flight, and then wait for bodega resume.",
  finished: "Every registered record is done. A member can still add more.",
};

const formatRate = (rate) => rate?.toLocaleString("en", { maximumSignificantDigits: 3 }) ?? "unknown";

function formatDuration(seconds) {
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [size, name] = units.find(([size]) => seconds >= 3 * size) ?? [1, "s"];
  return `${Math.floor(seconds / size)}\u00a0${name}`;
}

function formatUpdateAge({ update_age_seconds, is_age_lower_bound }) {
  if (update_age_seconds === null) return "none";
  return `${is_age_lower_bound ? "over " : ""}${formatDuration(update_age_seconds)} ago`;
}

const createCard = (title, content) => createElement("section", "card", createElement("h2", "", applyUnit(title)), content);
const createState = (isGood, text) => createElement("span", isGood ? "good" : "bad", text);

function renderHealth(isGood, text) {
  setChildren("health", text);
  getElement("health").className = `badge ${isGood ? "good" : "bad"}`;
}

function renderNodes(processes) {
  const rows = [...new Set(processes.map((process) => process.node))].map((node) => {
    const own = processes.filter((process) => process.node === node);
    const readyCount = own.filter((process) => process.is_ready).length;
    const leaderCount = own.flatMap((process) => process.leader_of).length;
    return [node, createState(readyCount === own.length, `${readyCount} of ${own.length}`), leaderCount];
  });
  renderTable("nodes", ["Node", "Processes ready", "Groups led"], rows);
}

function renderGroups(groups) {
  const rows = groups.map((group) => {
    const answerCount = Object.keys(group.applied_indexes).length;
    const replicas = createState(answerCount >= group.replicas.length, `${answerCount} of ${group.replicas.length}`);
    return [group.name, group.leader ?? createState(false, "none"), replicas];
  });
  renderTable("groups", ["Group", "Leader", "Replicas up"], rows);
}

function renderLostLeases(lostLeases, members) {
  const names = new Map(members.map((member) => [member.number, member.name]));
  const formatTakeover = ([freedCount, claimedCount], isCurrent) => `${isCurrent ? "" : "unknown; earlier "}about ${formatCount(claimedCount)} of ${formatCount(freedCount)}`;
  const rows = lostLeases?.map((lease) => [names.get(lease.member_number), formatTime(lease.time), lease.counts ? formatTakeover(lease.counts, lease.is_current) : "unknown, or none freed"]);
  renderTable("lost-leases", ["Member", "Time", applyUnit("Records taken over")], rows ?? [["unknown", "", ""]]);
}

function renderProgress(doneCount, registeredCount, exclusionCount) {
  const isKnown = doneCount !== null && registeredCount !== null;
  const totalCount = Math.max(registeredCount, doneCount);
  const exclusions = exclusionCount ? `, not counting the records of ${formatQuantity(exclusionCount, "exclusion")}` : "";
  const text = `${formatCount(doneCount)} records done, of about ${formatCount(totalCount)} distinct records registered so far${exclusions}`;
  setChildren("progress-text", isKnown ? applyUnit(text) : "The progress is unknown, because some shard does not answer or is starting");
  Object.assign(getElement("progress"), { max: totalCount || 1, value: doneCount ?? 0, hidden: !isKnown });
}

function renderSnapshot({ status, progress, members, lost_leases, curves, stale_curves_time, report }) {
  const { samples, activity } = progress;
  setUnit(status.unit);
  setChildren("record-order", applyUnit("By records"));
  setChildren("run", `run ${status.run_id}, model version ${formatCount(status.model_version)}`);
  const createProblem = ({ description, action }) =>
    createElement("li", "", createElement("p", "", description), createElement("p", "muted", action));
  setChildren("problems", ...status.problems.map(createProblem));
  renderProgress(status.done_tag_count, progress.registered_tag_count, progress.exclusion_count);
  const windowText = activity?.window_seconds ? `, last ${formatDuration(activity.window_seconds)}` : "";
  const figures = {
    [`Records per second${windowText}`]: formatRate(activity?.records_per_second),
    "Last accepted update": activity ? formatUpdateAge(activity) : "unknown",
    State: status.is_finished ? "ended by the operator" : (activity?.state ?? "unknown"),
    "Live members": formatCount(samples.at(-1).live_member_count),
    "Leases lost": formatCount(status.timed_out_session_count),
    "Updates accepted": formatCount(status.accepted_update_count),
    "Updates in the model": formatCount(status.aggregated_update_count),
    "Records offered": formatCount(report?.offered_record_count ?? null),
    "Records saved": formatCount(report?.saved_record_count ?? null),
  };
  setChildren("figures", ...Object.entries(figures).map(([title, text]) => createCard(title, createElement("p", "figure", text))));
  const exclusionNote = status.awaited_excluder_count ? "Training waits for the members' exclusions; see bodega exclusions list. " : "";
  setChildren("state-notes", exclusionNote + (status.is_finished ? "The operator has finished the run." : applyUnit(STATE_NOTES[activity?.state] ?? "")));
  renderCurves(curves, stale_curves_time);
  const listPoints = (field) => samples.map((sample) => [sample.time, sample[field]]);
  setChildren("plots", ...Object.entries(SERIES).map(([field, title]) => createCard(title, createPlot(applyUnit(title), listPoints(field), { allowsLogScale: LOG_SCALE_SERIES.includes(field) }))));
  renderNodes(status.processes);
  renderGroups(status.groups);
  renderLostLeases(lost_leases, members);
  const accounts = new Map(report?.members.map((row) => [row.number, row]));
  renderMembers(members.map((member) => ({ ...member, account: accounts.get(member.number) })));
}

let snapshotMilliseconds = null; // When the data on the page was sampled, on the browser's clock.

// `staleCause` is empty while the data is current.
function renderFreshness(staleCause) {
  getElement("stale-notice").hidden = !staleCause;
  getElement("content").classList.toggle("stale", Boolean(staleCause));
  if (!staleCause) return;
  renderHealth(false, "unknown");
  const age = snapshotMilliseconds === null ? "There is no data" : `This data is from ${formatTime(snapshotMilliseconds / 1000)}`;
  setChildren("stale-notice", `${age}: ${staleCause}`);
}

async function refreshPage() {
  try {
    const response = await fetch("snapshot.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    const { snapshot, age_seconds, error } = await response.json();
    snapshotMilliseconds = Date.now() - 1000 * age_seconds;
    renderSnapshot(snapshot);
    const staleCause = error || (age_seconds > MAX_AGE_SECONDS ? "bodega dashboard has no newer sample" : "");
    const { is_serving, is_healthy } = snapshot.status;
    if (!staleCause) renderHealth(is_serving && is_healthy, !is_serving ? "not serving" : is_healthy ? "healthy" : "degraded");
    renderFreshness(staleCause);
  } catch (error) {
    renderFreshness("bodega dashboard does not answer");
    console.error(error);
  }
  setTimeout(refreshPage, REFRESH_MILLISECONDS);
}

refreshPage();

// Renders snapshot.json. All text enters the page as text nodes, never as markup.

const REFRESH_MILLISECONDS = 2000;
const MAX_MEMBER_ROWS = 200;
const PLOT = { width: 300, height: 130, left: 38, right: 296, top: 8, bottom: 112 };
const SERIES = {
  done_tags_per_second: "Records done per second",
  claim_p99_ms: "Claim latency, p99 (ms)",
  live_member_count: "Live members",
  released_tag_count: "Records freed for takeover",
};

const formatCount = (count) => count?.toLocaleString("en") ?? "–";
const formatCompact = new Intl.NumberFormat("en", { notation: "compact" }).format;
const formatTime = (seconds) => new Date(seconds * 1000).toLocaleString("en-GB", { weekday: "short", hour: "numeric", minute: "numeric", second: "numeric" });

function formatDuration(seconds) {
  if (seconds === null) return "–";
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [size, name] = units.find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${name}`;
}

function createElement(name, className, ...children) {
  const element = document.createElement(name);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(name, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, value);
  shape.append(...children);
  return shape;
}

const createCard = (title, content) => createElement("section", "card", createElement("h2", "", title), content);
const createState = (isGood, text) => createElement("span", isGood ? "good" : "bad", text);
const setChildren = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function createPlot(samples, field) {
  const start = samples[0].time;
  const end = Math.max(samples.at(-1).time, start + 1);
  const peak = Math.max(1, ...samples.map((sample) => sample[field] ?? 0));
  const step = 10 ** Math.floor(Math.log10(peak));
  const limit = 2 * step * Math.ceil(peak / step / 2);
  const scaleX = (time) => PLOT.left + ((PLOT.right - PLOT.left) * (time - start)) / (end - start);
  const scaleY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / limit;
  const segments = samples.map((sample, index) => {
    if (sample[field] === null) return ""; // Unknown values leave a gap.
    const point = `${scaleX(sample.time)},${scaleY(sample[field])}`;
    return samples[index - 1]?.[field] == null ? `M${point}h0` : `L${point}`;
  });
  const gridLines = [0, limit / 2, limit].flatMap((value) => [
    createShape("path", { class: "axis", d: `M${PLOT.left},${scaleY(value)}H${PLOT.right}` }),
    createShape("text", { x: PLOT.left - 5, y: scaleY(value) + 3, "text-anchor": "end" }, formatCompact(value)),
  ]);
  return createShape(
    "svg",
    { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": SERIES[field] },
    ...gridLines,
    createShape("text", { x: PLOT.left, y: PLOT.height - 3 }, formatTime(start)),
    createShape("text", { x: PLOT.right, y: PLOT.height - 3, "text-anchor": "end" }, formatTime(end)),
    createShape("path", { class: "series", d: segments.join("") }),
  );
}

function renderTable(id, headings, rows) {
  const createRow = (name, cells) => createElement("tr", "", ...cells.map((cell) => createElement(name, "", cell)));
  setChildren(id, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

function renderHealth(isGood, text) {
  setChildren("health", text);
  document.getElementById("health").className = `badge ${isGood ? "good" : "bad"}`;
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

function renderSnapshot(snapshot) {
  const { status, samples } = snapshot;
  renderHealth(status.is_healthy, status.is_healthy ? "healthy" : status.is_serving ? "degraded" : "not serving");
  setChildren("run", `run ${status.run_id}, model version ${formatCount(status.model_version)}`);
  const createProblem = ({ description, action }) =>
    createElement("li", "", createElement("p", "", description), createElement("p", "muted", action));
  setChildren("problems", ...status.problems.map(createProblem));

  const totalCount = Math.max(snapshot.registered_tag_count, status.done_tag_count ?? 0);
  setChildren("progress-text", `${formatCount(status.done_tag_count)} records done, of about ${formatCount(totalCount)} distinct records registered so far`);
  Object.assign(document.getElementById("progress"), { max: totalCount || 1, value: status.done_tag_count ?? 0 });
  const figures = {
    "Time left": formatDuration(snapshot.remaining_seconds),
    "Duplicates avoided": formatCount(snapshot.duplicates_avoided_count),
    "Live members": formatCount(samples.at(-1).live_member_count),
    "Leases lost": formatCount(status.timed_out_session_count),
    "Updates accepted": formatCount(status.accepted_update_count),
    "Updates in the model": formatCount(status.aggregated_update_count),
  };
  setChildren("figures", ...Object.entries(figures).map(([title, text]) => createCard(title, createElement("p", "figure", text))));
  setChildren("plots", ...Object.entries(SERIES).map(([field, title]) => createCard(title, createPlot(samples, field))));

  renderNodes(status.processes);
  renderGroups(status.groups);
  const members = snapshot.members.slice(0, MAX_MEMBER_ROWS);
  renderTable("members", ["Member", "Sessions", "Records"], members.map((member) => [member.name, member.session_count, formatCount(member.accepted_record_count)]));
}

async function refreshPage() {
  try {
    renderSnapshot(await (await fetch("snapshot.json")).json());
  } catch (error) {
    renderHealth(false, "no connection to bodega dashboard");
    console.error(error);
  }
  setTimeout(refreshPage, REFRESH_MILLISECONDS);
}

refreshPage();

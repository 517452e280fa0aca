"use strict";

const REFRESH_MS = 2000;
const CARD_LIMIT = 12; // more nodes than this are shown as a grid
const LABELLED_SHARE = 0.2; // a phase that takes less of its job has no room for its name

// Strings become text nodes, so names, labels and errors are never read as markup.
function element(tag, attributes, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const byId = (id) => document.getElementById(id);
const quiet = (text) => element("span", { class: "quiet" }, text);
const words = (state) => state.replaceAll("_", " ");
const key = (state, text) => element("span", { class: "key", "data-state": state }, text);
const whole = (n) => n.toLocaleString("en");
const compact = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const secondsBetween = (from, to) => Math.max(0, (new Date(to) - new Date(from)) / 1000);

function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${Number((n / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

function duration(seconds) {
  if (seconds < 100) return `${seconds.toFixed(seconds < 1 ? 2 : 1)} s`;
  if (seconds < 6000) return `${(seconds / 60).toFixed(1)} min`;
  return seconds < 48 * 3600 ? `${(seconds / 3600).toFixed(1)} h` : `${(seconds / 86400).toFixed(1)} days`;
}

function countKeys(states) {
  const counts = new Map();
  for (const state of states) counts.set(state, (counts.get(state) ?? 0) + 1);
  return [...counts].sort((a, b) => b[1] - a[1]).map(([state, n]) => key(state, `${whole(n)} ${words(state)}`));
}

const showCounts = (id, states) => byId(id).replaceChildren(...countKeys(states));

function showZones(nodes) {
  const zones = [...new Set(nodes.map((node) => node.zone).filter(Boolean))];
  const states = (zone) => nodes.filter((node) => node.zone === zone).map((node) => node.state);
  byId("zones").replaceChildren(...zones.map((zone) => element("li", { class: "legend" }, element("b", {}, zone), ...countKeys(states(zone)))));
}

function showBackups(backups, now) {
  const name = (of) => (of === "*.*" ? "The cluster" : of);
  const lines = backups.map(({ of, began }) => element("li", {}, element("b", {}, name(of)), `: ${duration(secondsBetween(began, now))} ago`));
  byId("backups").replaceChildren(...(lines.length ? lines : [element("li", {}, quiet("No backup has been made."))]));
}

function showGrid(id, cells) {
  byId(id).className = "grid " + (cells.length > 1000 ? "dense" : cells.length > 100 ? "many" : "");
  byId(id).replaceChildren(...cells.map(([state, title]) => element("i", { "data-state": state, title })));
}

function card(member, ...details) {
  return element("div", { class: "card", "data-state": member.state },
    element("b", {}, member.name), " ", member.elected ? "elected" : words(member.state), ...details.map(quiet));
}

function showMembers(cluster) {
  const place = (node) => (node.zone ? `${node.zone}/${node.machine}` : node.machine);
  const details = (node) => [
    `${node.replicas} replicas, leads ${node.leads}`,
    node.disk_free_bytes ? `${place(node)}, ${bytes(node.disk_free_bytes)} free` : place(node),
  ];
  cluster.nodes.sort((a, b) => (a.zone ?? "").localeCompare(b.zone ?? "")); // so that a lost zone shows as one block
  showZones(cluster.nodes);
  showCounts("node-counts", cluster.nodes.map((node) => node.state));
  if (cluster.nodes.length > CARD_LIMIT) {
    showGrid("nodes", cluster.nodes.map((node) => [node.state, [`${node.name}: ${words(node.state)}`, ...details(node)].join("\n")]));
  } else {
    byId("nodes").className = "cards";
    byId("nodes").replaceChildren(...cluster.nodes.map((node) => card(node, ...details(node))));
  }
  byId("metas").replaceChildren(...cluster.metas.map((meta) => card(meta, meta.addr)));
  showCounts("shard-counts", cluster.shards);
  showGrid("shards", cluster.shards.map((state, shard) => [state, `shard ${shard}: ${state}`]));
}

function showFences(fences, now) {
  const waiter = (w) => `${w.job ? `job ${w.job}` : w.what} (${duration(secondsBetween(w.since, now))})`;
  const lines = fences.map((fence) => element("li", {},
    element("b", {}, fence.table),
    fence.holder_job ? ` is held by job ${fence.holder_job}.` : fence.held_by_upload ? " is held by a client's upload." : " is changing hands.",
    fence.waiters.length ? ` Waiting: ${fence.waiters.map(waiter).join(", then ")}.` : ""));
  byId("fences").replaceChildren(...(lines.length ? lines : [element("li", {}, quiet("No table is held."))]));
}

function phasesOf(job, now) {
  const starts = job.timeline ?? [];
  return starts.map(({ phase, at }, i) => ({ phase, seconds: secondsBetween(at, starts[i + 1]?.at ?? job.finished ?? now) }));
}

function timeline(phases, total) {
  return element("div", { class: "timeline" }, ...phases.map(({ phase, seconds }) => {
    const text = `${phase} ${duration(seconds)}`;
    const part = element("span", { "data-phase": phase, title: text }, seconds > total * LABELLED_SHARE ? text : "");
    part.style.flexGrow = 100 * seconds / (total || 1);
    return part;
  }));
}

function jobRow(job, now) {
  const phases = phasesOf(job, now);
  const sum = (list) => list.reduce((total, { seconds }) => total + seconds, 0);
  const total = sum(phases);
  const working = sum(phases.filter(({ phase }) => phase !== "claim")); // waiting for the table is not work
  const running = job.state === "running";
  const notes = [];
  if (job.waiting_for) notes.push(`for job ${job.waiting_for}`);
  else if (running) notes.push(`${phases.at(-1)?.phase ?? "starting"}, ${Math.floor(100 * job.fraction)}%`);
  if (job.replans) notes.push(`re-planned ${job.replans}×`);
  const state = job.waiting_for ? "waiting" : job.state;
  const rated = working > 0 && job.rows > 0 && (running || job.state === "succeeded");
  const number = (...children) => element("td", { class: "number" }, ...children);
  return element("tr", {},
    element("td", {}, element("b", {}, String(job.id)), quiet(words(job.kind))),
    element("td", {}, job.table, quiet(job.label)),
    element("td", {}, key(state, state), quiet(notes.join(", "))),
    element("td", {}, timeline(phases, total), job.state === "failed" ? element("div", { class: "error" }, job.error) : quiet(job.slowed_by ?? "")),
    number(duration(total), quiet(phases.length ? new Date(job.timeline[0].at).toLocaleString([], { dateStyle: "short", timeStyle: "short" }) : "")),
    number(job.rows ? whole(job.rows) : ""),
    number(...(job.files ? [bytes(job.bytes), quiet(`${whole(job.files)} ${job.files === 1 ? "file" : "files"}`)] : [])),
    number(...(rated ? [`${compact(job.rows / working)} rows/s`, quiet(job.bytes && !running ? `${bytes(job.bytes / working)}/s` : "")] : [])));
}

function showJobs(jobs, now) {
  const rows = jobs.map((job) => jobRow(job, now));
  byId("jobs").replaceChildren(...(rows.length ? rows : [element("tr", {}, element("td", { colspan: 8 }, quiet("No jobs yet.")))]));
  const longestFirst = jobs.map((job) => job.timeline ?? []).sort((a, b) => b.length - a.length);
  const phases = new Set(longestFirst.flat().map(({ phase }) => phase));
  byId("phases").replaceChildren(...[...phases].map((phase) => element("span", { class: "key", "data-phase": phase }, phase)));
}

function showTasks(tasks) {
  const color = (task) => (task.state === "paused" ? "cancelled" : task.state === "running" && task.error ? "degraded" : task.state);
  byId("standing").hidden = tasks.length === 0;
  byId("tasks").replaceChildren(...tasks.map((task) => element("tr", {},
    element("td", {}, element("b", {}, task.name), quiet(task.kind)),
    element("td", {}, key(color(task), task.state), quiet(task.node ?? "")),
    element("td", {}, element("div", { class: "error" }, task.error ?? "")),
    element("td", { class: "number" }, duration(task.lag_seconds)))));
}

function showVerdict(state, text, restart) {
  byId("verdict").dataset.state = state;
  byId("verdict").textContent = text;
  byId("restart").textContent = restart;
  document.title = `${text} - Bulkhead`;
}

function show({ now, cluster, jobs, backups, tasks }) {
  const [state, text] = cluster.healthy ? ["healthy", "Healthy"] : cluster.serving ? ["degraded", "Degraded"] : ["unavailable", "Not serving"];
  showVerdict(state, text, cluster.safe_to_restart ? "It is safe to restart one member." : `Don't restart a member now: ${cluster.unsafe}.`);
  byId("updated").textContent = `as of ${new Date(now).toLocaleTimeString()}`;
  byId("problems").replaceChildren(...cluster.problems.map((problem) => element("li", {}, problem)));
  showMembers(cluster);
  showFences(cluster.fences, now);
  showBackups(backups, now);
  showTasks(tasks);
  showJobs(jobs ?? [], now);
}

async function refresh() {
  try {
    // By origin, since fetch refuses an address that inherits a password from the page's.
    const response = await fetch(new URL("status.json", location.origin + location.pathname), { signal: AbortSignal.timeout(20000) });
    if (!response.ok) throw new Error(await response.text());
    show(await response.json());
    document.body.classList.remove("stale");
  } catch (error) {
    showVerdict("down", "No answer", `This node does not answer, so what is shown is old. (${error.message})`);
    document.body.classList.add("stale");
  }
}

(async () => {
  for (;;) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    // A tab that nobody looks at should not keep surveying the cluster.
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
})();

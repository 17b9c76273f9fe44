// The page asks once a second while it is visible. Keys come from strangers, so they only ever become text nodes.

import {brief, bytes, chart, colour, drawHeat, drawScale, duration, rateOf, whole} from "./draw.js";

const stages = {
  queue: "From a write's arrival to its proposal", replicate: "From proposal to commit", apply: "From commit to answer",
  confirm: "A round of leadership checks for reads", sync: "One write and sync of the log",
};
const marks = {
  truncated: "The log begins after this entry", durable: "The state is on disk up to here",
  applied: "The state has the effects of the entries up to here", commit: "A majority has the entries up to here",
};

let view, heat; // the latest, as received and as drawn
let chosen = 0; // the range that is inspected
let zoom = {}; // the ranges from and to which the heat map is narrowed
let pointer; // over the heat map

const $ = id => document.getElementById(id);
function h(tag, properties, ...children) {
  const [name, ...classes] = tag.split("."), element = document.createElement(name);
  if (classes.length) element.className = classes.join(" ");
  Object.assign(element, properties).append(...children);
  return element;
}
const plural = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
const rangeLink = id => h("a", {href: `#r${id}`}, `r${id}`);
const dot = name => h("i", {style: `background: ${colour(name)}`});
const bar = (n, most) => h("span.bar", {}, h("span", {style: `width: ${100 * n / (most || 1)}%`}));
const keyCell = key => h("td.text.key", {title: key}, key || "(first key)");
const row = (tag, cells) => h("tr", {}, ...cells.map(c => c.tagName?.toLowerCase() === tag ? c : h(tag, {}, ...[c].flat())));
const textHeading = name => h("th.text", {}, name);

function fill(table, headings, rows, otherwise) {
  table.replaceChildren(row("th", headings), ...rows.map(cells => row("td", cells)));
  if (!rows.length) table.append(row("td", [h("td.dim", {colSpan: headings.length}, otherwise)]));
  return table;
}

function judge(tone, words) {
  Object.assign($("verdict"), {className: `verdict ${tone}`, textContent: words});
  document.title = `Larch: ${words}`;
}

function showHealth({health, self, version}) {
  const {nodes, troubled, troubles, unavailable, failure} = health, problems = health.problems ?? [], warnings = health.warnings ?? [];
  if (!nodes && !failure) return;
  const down = (nodes ?? []).filter(n => !n.live).length, ailing = (nodes ?? []).some(n => n.note);
  if (failure) judge("bad", `No status: ${failure}`);
  else if (troubled.some(t => t.unavailable)) judge("bad", unavailable ? `${plural(unavailable, "range")} unavailable` : "The directory is unavailable");
  else if (down) judge("warn", `${plural(down, "node")} down; every range is available`);
  else if (problems.length) judge("warn", "Commands are being refused or slowed");
  else if (ailing || warnings.length) judge("warn", "A node needs attention");
  else if (troubles) judge("warn", `${plural(troubles, "range")} moving or catching up`);
  else judge("good", "Healthy");
  $("about").textContent = `cluster ${health.cluster} · seen from n${self} · ${version}`;

  // Moves and brief lags come and go under load, and must not make the page jump.
  const grave = (troubled ?? []).filter(t => t.unavailable || down), shown = grave.slice(0, 3);
  $("troubles").hidden = !shown.length && !problems.length && !warnings.length;
  $("troubles").replaceChildren(
    ...[...problems, ...warnings].map(sentence => h("p.warn", {}, sentence)),
    ...shown.map(t => h("p", {}, rangeLink(t.range), ` ${t.why}`)),
    shown.length && troubles > shown.length ? h("p.dim", {}, `and ${whole(troubles - shown.length)} more, which larch status --all lists`) : "");
}

// latest returns a stage's most recent timings. Thin traffic is not sampled in every second.
const latest = (moments, stage) => moments.slice(-5).findLast(m => m.stages[stage])?.stages[stage] ?? {};

function showTiles({health, moments, traffic}) {
  const now = moments.at(-1) ?? {reads: 0, writes: 0, refused: 0}, nodes = health.nodes ?? [];
  const live = nodes.filter(n => n.live).length, splits = moments.length && now.ranges - moments[0].ranges;
  const timing = (title, stage) => [title, duration(latest(moments, stage).p50), `99% within ${duration(latest(moments, stage).p99)}`];
  const late = traffic ? nodes.filter(n => n.live && !traffic[n.id]).length : 0;
  const tiles = [
    ["Commands a second", whole(now.reads + now.writes),
      late ? `without ${plural(late, "slow node")}` : `${brief(now.writes)} writes, ${brief(now.refused)} refused`],
    timing("Replicating a write", "replicate"), timing("Confirming a read", "confirm"),
    ["Ranges", whole(now.ranges ?? health.ranges), `${plural(splits, "split")} in ${moments.length} s`],
    ["Under-replicated", whole(health.under_replicated), `${whole(health.unavailable)} unavailable`],
    ["Nodes up", `${live} of ${nodes.length}`, `${bytes(nodes.reduce((sum, n) => sum + n.state_bytes + n.log_bytes, 0))} on disk`],
  ];
  $("tiles").replaceChildren(...tiles.map(([title, value, note]) => h("div.tile", {}, h("p", {}, title), h("b", {}, value), h("p", {}, note))));
}

function showCharts({moments}) {
  const names = Object.keys(stages);
  chart($("rates"), ["reads", "writes", "refused"].map(name => ({name, values: moments.map(m => m[name])})), brief);
  chart($("latency"), names.map(name => ({name, values: moments.map(m => m.stages[name]?.p99)})), duration, {logarithmic: true});
  fill($("stages"), ["", ...names.map(name => h("th", {title: stages[name]}, dot(name), name))],
    ["p50", "p99"].map(p => [h("td.dim", {}, p), ...names.map(name => duration(latest(moments, name)[p]))]));
}

function showHeat() {
  heat = drawHeat($("heat"), view.heat, chosen);
  drawScale($("scale"));
  [$("coolest").textContent, $("hottest").textContent] = [brief(heat.coolest), `${brief(heat.hottest)} a second`];
  $("widen").hidden = !zoom.from;
  showPointed();
}

function showPointed() {
  const {rows, columns} = view.heat, spot = pointer && heat.locate(...pointer);
  let words = rows.some(r => r.ranges > 1) ? "Each row shows the hottest of its ranges. Click one to see them all."
    : "One row for each range, in key order. Click one to see its replicas.";
  if (spot) {
    const {first, start, ranges} = rows[spot.row];
    words = `${ranges > 1 ? plural(ranges, "range") : `r${first}`} from ${start || "the first key"}`;
    if (spot.cell !== undefined) words += `: about ${brief(rateOf(spot.cell))} commands a second, ${columns - spot.column - 1} s ago`;
  }
  $("pointed").textContent = words;
}

function showHottest({hot_ranges, hot_keys}) {
  const ranges = hot_ranges ?? [], keys = hot_keys ?? [], total = r => r.reads + r.writes;
  fill($("ranges"), ["Range", textHeading("First key"), "Leader", "A second"],
    ranges.map(r => [rangeLink(r.range), keyCell(r.start), `n${r.node}`, [whole(total(r)), bar(total(r), total(ranges[0]))]]), "No traffic.");
  fill($("keys"), ["Key", "Range", "A second"],
    keys.map(k => [keyCell(k.key), rangeLink(k.range), [whole(k.rate), bar(k.rate, keys[0].rate)]]), "No key stands out.");
}

function showNodes({health, traffic, cores}) {
  const served = n => (traffic?.[n.id]?.reads ?? 0) + (traffic?.[n.id]?.writes ?? 0);
  const nodes = (health.nodes ?? []).toSorted((a, b) => !a.note - !b.note || a.id - b.id), most = Math.max(...nodes.map(served));
  const figures = n => [
    h("td.text", {}, `${n.build} (format ${n.format})`),
    whole(n.replicas), whole(n.leaders), [whole(served(n)), bar(served(n), most)], cores[n.id]?.toFixed(2) ?? "–",
    ...[n.memory_bytes, n.log_bytes, n.state_bytes, n.disk_free_bytes].map(bytes),
  ];
  const site = n => [n.region, n.zone].filter(Boolean).join(" / ") || "–";
  fill($("nodes"), ["Node", ...["Address", nodes.some(n => n.region) ? "Region / zone" : "Zone", "State", "Build"].map(textHeading), "Replicas", "Leads", "Commands a second", "Cores busy", "Memory", "Log", "Data", "Disk free"],
    nodes.map(n => [
      `n${n.id}`, h("td.text", {}, n.addr), h("td.text", {}, site(n)),
      h(`td.text.${!n.live ? "bad" : n.note ? "warn" : "good"}`, {}, n.live ? n.note ?? n.state : "down"),
      ...n.live ? figures(n) : [h("td.dim", {colSpan: 9}, n.note)],
    ]), "Looking…");
}

const regionOf = node => view?.health.nodes?.find(n => n.id === node)?.region;

function showHome({home, leader}) {
  if (!home?.length) return [];
  const region = regionOf(leader), isAway = region && region !== home[0];
  return [h(isAway ? "p.warn" : "p.dim", {}, `Home: ${home.join(", then ")}${isAway ? `. It is now led from ${region}.` : ""}`)];
}

function showRange(r) {
  const names = Object.keys(marks), live = r.replicas.filter(p => p.live);
  const low = Math.min(...live.map(p => p.truncated)), span = Math.max(...live.map(p => p.commit)) - low || 1;
  const table = h("table", {}, row("th", ["Replica", ...names.map(name => h("th", {title: marks[name]}, dot(name), name))]));
  for (const p of r.replicas) {
    const role = p.node === r.leader ? "leader" : p.learner ? "learner" : "";
    const name = [`n${p.node} `, h("span.dim", {}, [regionOf(p.node), role].filter(Boolean).join(" · "))];
    const stretch = (mark, i) => h("span", {style: `width: ${100 * (p[mark] - (p[names[i - 1]] ?? low)) / span}%; background: ${colour(mark)}`});
    table.append(row("td", [name, ...p.live ? names.map(mark => whole(p[mark])) : [h("td.bad", {colSpan: 4}, "no answer")]]),
      row("td", [h("td.log", {colSpan: 5}, h("div", {}, ...p.live ? names.map(stretch) : []))]));
  }
  $("inspected").textContent = `Range r${r.id}`;
  $("range").replaceChildren(
    h("p.key", {}, r.id === 1 ? "the directory" : `${r.start || "(first key)"} up to ${r.end || "(the end)"}`),
    h("p.dim", {}, r.leader ? `${bytes(r.bytes)} · ${plural(r.holds, "hold")} · term ${r.term} · epoch ${r.epoch}` : `epoch ${r.epoch}`),
    ...showHome(r), table, h(r.why ? "p.warn" : "p.dim", {}, r.why || "Every replica is current."));
}

async function ask(path, parameters) {
  // The origin leaves out a token in the page's address, which fetch would refuse.
  const reply = await fetch(`${location.origin}/console/${path}?${new URLSearchParams(parameters)}`, {signal: AbortSignal.timeout(10_000)});
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

const complain = error => $("range").replaceChildren(h("p.warn", {}, error.message));

async function inspect() {
  chosen = Number(location.hash.slice(2)) || chosen || view?.hot_ranges?.[0]?.range || 0;
  const asked = chosen;
  await ask("range", asked ? {id: asked} : {key: ""}).then(r => asked === chosen && showRange(r), complain);
}

async function refresh() {
  try {
    view = await ask("view", zoom);
  } catch (error) {
    document.body.classList.add("lost");
    return judge("bad", error.name === "Error" ? error.message : "This node does not answer; try another node's console");
  }
  document.body.classList.remove("lost");
  view.moments ??= [];
  [showHealth, showTiles, showCharts, showHottest, showNodes, showHeat].forEach(show => show(view));
}

function narrow(to) {
  zoom = to;
  refresh();
}

$("heat").onpointermove = event => { pointer = [event.offsetX, event.offsetY]; heat && showPointed(); };
$("heat").onpointerleave = () => { pointer = undefined; heat && showPointed(); };
$("heat").onclick = event => {
  const spot = heat?.locate(event.offsetX, event.offsetY);
  if (!spot) return;
  const [clicked, next] = view.heat.rows.slice(spot.row);
  if (clicked.ranges > 1) narrow({from: clicked.first, to: next?.first ?? zoom.to ?? 0});
  else location.hash = `r${clicked.first}`;
};
$("widen").onclick = () => narrow({});
$("find").onsubmit = event => {
  event.preventDefault();
  const query = $("query").value;
  ask("range", /^r\d+$/.test(query) ? {id: query.slice(1)} : {key: query}).then(r => location.hash = `r${r.id}`, complain);
};
onhashchange = inspect;

for (const task of [refresh, inspect]) {
  (async () => {
    for (;;) await Promise.all([document.hidden || task(), new Promise(wake => setTimeout(wake, 1000))]);
  })();
}

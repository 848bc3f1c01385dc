// The operator's status page.

import { sleep } from "./api.js";
import { chart, highest } from "./chart.js";
import { byId, counted, element, number, percent, say } from "./dom.js";
import { signIn } from "./signin.js";

const EVERY_MS = 2000;
const TIMEOUT_MS = 6000;
const DAY_S = 86_400;
/** A firm with more servers has a badge for each state, and not for each server. */
const FEW_SERVERS = 6;
const TONES = { serving: "good", degraded: "wait", draining: "wait", unseated: "plain", unknown: "plain" };
const FIGURES = [
  ["sessions", "Open sessions", number],
  ["paused", "Paused sessions", number],
  ["queued", "Queued sessions", number],
  ["held_back", "Queued as bulk work", number],
  ["wait_s", "Expected wait", (seconds) => `${number(seconds)} s`],
  ["queued_tokens", "Queued prompt tokens", number],
  ["tokens_per_s", "Tokens a second", number],
  ["acceptance", "Draft acceptance", percent],
  ["bytes_per_token", "Bytes a token", number],
  ["skew", "Skew bound", (share) => percent(share, 2)],
];

let plotted = null;
/** How far along the charts the pointer is, from 0 to 1. */
let pointed = null;

const shown = (value, format) => (value === null ? "–" : format(value));
const clock = (unixTime) => new Date(1000 * unixTime).toLocaleTimeString();
const cell = (...content) => element("td", {}, ...content);
const figureCell = (value, format) => element("td", { className: "figure" }, shown(value, format));
const row = (name, ...cells) => element("tr", {}, element("th", { scope: "row" }, name), ...cells);

function toned(className, tone, text, title = "") {
  const made = element("span", { className, title }, text);
  made.dataset.tone = tone;
  return made;
}

const badge = (state, text = state, title = "") => toned("badge", TONES[state] ?? "error", text, title);

function figure({ recent, history }, [name, label, format]) {
  const values = history.map((point) => point[name]);
  const top = highest(values);
  const axis = (...ends) => element("p", { className: "axis" }, ...ends.map((end) => element("span", {}, end)));
  const at = (share) => history[Math.round(share * (history.length - 1))] ?? recent;
  const reading = pointed === null ? "" : `${clock(at(pointed).at)}: ${shown(at(pointed)[name], format)}`;
  return element(
    "figure",
    { className: "card" },
    element("figcaption", {}, label, element("output", { ariaLive: "off" }, shown(recent[name], format))),
    axis(top ? format(top) : "\u00a0", reading),
    chart(values, top, `${label}, at most ${format(top)}`, pointed),
    axis(clock(at(0).at), clock(at(0.5).at), "now"),
  );
}

function showFigures() {
  byId("figures").replaceChildren(...FIGURES.map((which) => figure(plotted, which)));
}

/** Every chart gives its figure for the moment at which the pointer is in any one. */
function point({ type, target, clientX }) {
  const box = type !== "pointerleave" && target.closest("figure")?.querySelector("svg").getBoundingClientRect();
  const steps = Math.max(plotted.history.length - 1, 1);
  pointed = box ? Math.round(steps * Math.min(Math.max((clientX - box.left) / box.width, 0), 1)) / steps : null;
  showFigures();
}

function serverBadges(servers) {
  const about = (server) => server.detail || `serving ${counted(server.coordinators, "coordinator")}`;
  if (servers.length <= FEW_SERVERS) return servers.map((each) => badge(each.state, `#${each.number}`, about(each)));
  return [...new Set(servers.map((server) => server.state))].map((state) => {
    const numbers = servers.filter((server) => server.state === state).map((server) => `#${server.number}`);
    return badge(state, `${numbers.length} ${state}`, numbers.join(" "));
  });
}

const cellRow = ({ number: name, state, coordinators, servers, sessions, waits_for }) =>
  row(
    String(name),
    cell(badge(state)),
    ...[coordinators, servers, sessions].map((count) => figureCell(count, number)),
    cell(waits_for.join(", ")),
  );

const coordinatorRow = (each) =>
  row(each.name, cell(badge(each.state)), figureCell(each.sessions, number), figureCell(each.cell, String));

const wellness = ({ state }) => ["degraded", "serving"].indexOf(state);
const ailingFirst = (parts) => parts.toSorted((a, b) => wellness(a) - wellness(b));

function firmRow(firm, slowest, now) {
  const servers = serverBadges(firm.servers);
  return row(
    firm.name,
    cell(badge(firm.state)),
    cell(...(servers.length ? servers : ["none"])),
    figureCell(firm.share, percent),
    figureCell(firm.latency_ms, (ms) => `${number(ms)} ms`),
    cell(chart(firm.latency_history, slowest, `Latency of ${firm.name}`)),
    figureCell(firm.stalls, number),
    figureCell(firm.bytes_per_s, (bytes) => `${number(bytes / 1000, 1)} kB/s`),
    figureCell(firm.expires_at, (at) => `${counted(Math.floor((at - now) / DAY_S), "day")} left`),
  );
}

function show(report) {
  const { roster, problems, window_s, pace, recent, firms, cells, coordinators } = report;
  const seated = firms.filter((firm) => firm.share !== null).length;
  const notices = problems.map((problem) => toned("notice", "error", problem));
  if (!problems.length) notices.push(toned("notice", "good", `All ${counted(seated, "firm")} answer.`));
  const text = notices.map((notice) => notice.textContent).join("");
  if (byId("problems").textContent !== text) byId("problems").replaceChildren(...notices);

  byId("scope").textContent =
    `Roster ${roster ?? "not set"} · figures cover the last ${number(window_s)} s · updated ${clock(recent.at)}`;
  byId("pace").textContent = pace
    ? `${pace.firm} sets the pace, limited by ${pace.limit}. ${pace.detail}`
    : "No one firm sets the pace.";
  plotted = report;
  showFigures();
  byId("pace").append(...report.slow.map((part) => ` ${part.detail}`));
  const slowest = highest(firms.flatMap((firm) => firm.latency_history));
  byId("firms").replaceChildren(...ailingFirst(firms).map((firm) => firmRow(firm, slowest, recent.at)));
  byId("all-cells").hidden = cells.length < 2;
  byId("cells").replaceChildren(...ailingFirst(cells).map(cellRow));
  byId("coordinators").replaceChildren(...ailingFirst(coordinators).map(coordinatorRow));
}

for (const type of ["pointermove", "pointerleave"]) byId("figures").addEventListener(type, point);
const { api } = await signIn({ admin: true });
for (;;) {
  try {
    show(await api.read("v1/admin/status", { signal: AbortSignal.timeout(TIMEOUT_MS) }));
    say(byId("stale"));
  } catch (error) {
    say(byId("stale"), `${error.message} The gateway or the store may be down. What follows is out of date.`);
  }
  await sleep(EVERY_MS);
}

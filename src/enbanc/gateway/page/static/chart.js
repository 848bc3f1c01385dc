// A line chart in SVG, from zero up, that stretches to its box.

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export const highest = (values) => values.reduce((top, value) => Math.max(top, value ?? 0), 0);

/** Evenly spaced `values`, with `top` at the upper edge. A null leaves a gap. `mark` is from 0 to 1. */
export function chart(values, top, label, mark = null) {
  const runs = [[]];
  values.forEach((value, index) => {
    if (value === null) runs.push([]);
    else runs.at(-1).push([index / Math.max(1, values.length - 1), 1 - value / (top || 1)]);
  });
  const drawn = runs.filter((run) => run.length);
  const line = drawn.map((run) => `M${run.join("L")}h0`);
  const area = drawn.map((run) => `M${run[0][0]},1L${run.join("L")}V1Z`);
  return shape(
    "svg",
    { viewBox: "0 0 1 1", preserveAspectRatio: "none", role: "img", "aria-label": label },
    shape("path", { class: "area", d: area.join("") }),
    shape("path", { class: "line", d: line.join("") }),
    shape("path", { class: "mark", d: mark === null ? "" : `M${mark},0V1` }),
  );
}

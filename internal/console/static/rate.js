// The edit rate, worked out from the node's counters, and its chart.
import { html, useEffect, useMemo, useRef } from "./ui.js";
import { clock } from "./format.js";

const windowSeconds = 300;
const gapSeconds = 10; // statuses further apart than this say nothing about the rate now
const chartHeight = 150;

// useRates returns the last few minutes of {at, all, here}, in edits a second.
export function useRates(status) {
  const past = useRef({ rates: [] });
  return useMemo(() => {
    const { last, rates } = past.current, at = Date.now() / 1000;
    const seconds = status?.uptime_seconds - last?.uptime_seconds; // the node's clock, free of the network's jitter
    const rate = (counter) => (seconds > 0 && seconds < gapSeconds ? Math.max(status[counter] - last[counter], 0) / seconds : null);
    const added = last ? [{ at, all: rate("edits_total"), here: rate("edits_written") }] : [];
    past.current = { last: status, rates: [...rates.filter((r) => r.at > at - windowSeconds), ...added] };
    return past.current.rates;
  }, [status]);
}

export function RateChart({ rates }) {
  const box = useRef(), chart = useRef();
  useEffect(() => {
    const size = () => ({ width: box.current.clientWidth, height: chartHeight });
    chart.current = new uPlot({ ...size(), ...options() }, [[], [], []], box.current);
    const resizes = new ResizeObserver(() => box.current && chart.current.setSize(size()));
    resizes.observe(box.current);
    return () => {
      resizes.disconnect();
      chart.current.destroy();
    };
  }, []);
  useEffect(() => void chart.current.setData(["at", "all", "here"].map((name) => rates.map((r) => r[name]))), [rates]);
  return html`<div class="chart" ref=${box} role="img" aria-label="Edits a second, over the last few minutes"></div>`;
}

function options() {
  const colour = (name) => () => getComputedStyle(document.body).getPropertyValue(name);
  const axis = { stroke: colour("--quiet"), font: "11px system-ui, sans-serif", ticks: { show: false } };
  const compact = new Intl.NumberFormat("en", { notation: "compact" }).format;
  const dots = { show: false };
  return {
    legend: { show: false },
    cursor: { show: false },
    padding: [8, 24, 0, 0],
    scales: {
      x: { range: ({ data: [times] }) => (times.length > 0 ? [Math.min(times[0], times.at(-1) - 30), times.at(-1)] : [null, null]) },
      y: { range: (_, __, most) => [0, Math.max(most * 1.2, 5)] },
    },
    axes: [
      { ...axis, size: 24, space: 90, grid: { show: false }, values: (_, times) => times.map((t) => clock(t * 1000)) },
      { ...axis, size: 40, grid: { stroke: colour("--line"), width: 1 }, values: (_, rates) => rates.map(compact) },
    ],
    series: [
      {},
      { stroke: colour("--accent"), fill: colour("--accent-wash"), width: 2, points: dots },
      { stroke: colour("--quiet"), dash: [4, 3], width: 1.5, points: dots },
    ],
  };
}

<style>
:root { --text: #1b2430; --muted: #5a6675; --border: #d9dee5; --surface: #f4f6f8; }
.yes { --accent: #14683a; --tint: #e7f5ec; }
.loss, .no { --accent: #b3202c; --tint: #fdecec; }
.inconclusive, .not_yet { --accent: #845400; --tint: #fff4d9; }
.invalid { --accent: #5d3a9b; --tint: #f0eafa; }
.expected { --accent: #1f5799; --tint: #e9f1fb; }
.neutral, .zero_loss { --accent: #3d4856; --tint: var(--surface); }
* { box-sizing: border-box; print-color-adjust: exact; }
body { max-width: 1180px; margin: 0 auto; padding: 24px; color: var(--text); background: #fff;
  font: 15px/1.45 -apple-system, "Segoe UI", Helvetica, Arial, sans-serif; overflow-wrap: break-word; }
header { display: flex; flex-wrap: wrap; gap: 4px 24px; justify-content: space-between; align-items: baseline; }
h1 { margin: 2px 0 6px; font-size: 30px; line-height: 1.2; color: var(--accent); }
h2 { margin: 32px 0 10px; font-size: 20px; }
h3 { margin: 20px 0 6px; font-size: 16px; }
h4 { margin: 14px 0 4px; font-size: 12px; color: var(--muted); text-transform: uppercase; letter-spacing: .05em; }
h2, h3, h4 { break-after: avoid; }
p, ul { margin: 6px 0; }
ul { padding-left: 20px; }
a { color: #1f5799; }
small, .note, footer, figcaption { color: var(--muted); font-size: 13px; font-weight: 400; }
pre { margin: 0; padding: 8px 10px; background: var(--surface); border-radius: 4px; font-size: 12px;
  white-space: pre-wrap; overflow-wrap: anywhere; }
pre span { display: inline-block; }
.banner { margin: 14px 0; padding: 18px 22px; background: var(--tint); border: 1px solid var(--accent); border-radius: 8px; }
.badge { padding: 2px 8px; border-radius: 4px; background: var(--accent); color: #fff; font-size: 12px;
  font-weight: 700; white-space: nowrap; }
.banner .badge { float: right; }
#answers > div { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(320px, 100%), 1fr)); gap: 14px; }
#answers .block, .attempt { padding: 14px 16px; border: 1px solid var(--border); border-radius: 8px; break-inside: avoid; }
nav { display: flex; flex-wrap: wrap; gap: 2px 18px; margin: 8px 0; font-size: 13px; overflow-wrap: anywhere; }
#causes .block { margin: 12px 0; padding: 4px 14px; border-left: 4px solid var(--accent); break-inside: avoid; }
#causes h3 { margin: 4px 0; color: var(--accent); }
ol { margin: 6px 0; padding-left: 26px; font-size: 13px; }
summary { padding: 3px 0; cursor: pointer; font-size: 14px; break-after: avoid; scroll-margin-top: 48px; }
#rounds summary { color: var(--accent); }
:target { outline: 2px solid var(--text); }
section:target { outline: 0; }
#summary { margin: 12px 0 0; color: var(--text); font-size: 19px; font-weight: 400; line-height: 1.4; }
#summary small { display: block; margin-top: 4px; }
#answers h2, #matrix h2 { margin-top: 18px; }
#answers .block { background: var(--tint); border-color: var(--accent); }
#answers h3 { margin: 0; color: var(--accent); font-size: 22px; line-height: 1.2; }
.block { break-inside: avoid; }
.finding { padding-left: 8px; border-left: 3px solid var(--accent); font-weight: 700; }
.chart { display: grid; grid-template-columns: 15em minmax(0, 1fr); gap: 0 16px; align-items: center; padding: 5px 0;
  border-bottom: 1px solid var(--border); break-inside: avoid; }
.chart h3 { margin: 0; line-height: 1.25; }
.chart h3 small { display: block; font-size: 12px; }
.bar { display: grid; grid-template-columns: 26% minmax(0, 1fr) 35%; gap: 0 10px; align-items: center; padding: 2px 0;
  font-size: .93em; scroll-margin-top: 30vh; }
.bar svg { width: 100%; height: 16px; background: var(--surface); fill: var(--accent); }
.bar a { color: var(--accent); font-weight: 700; text-underline-offset: 2px; }
.attempt { margin: 4px 0 10px; font-size: 14px; }
.columns { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(320px, 100%), 1fr)); gap: 0 32px; }
.scroll { overflow-x: auto; }
table { width: 100%; border-collapse: collapse; font-size: 13px; font-variant-numeric: tabular-nums; }
th, td { padding: 4px 8px; border-bottom: 1px solid var(--border); text-align: left; }
thead th { color: var(--muted); vertical-align: bottom; }
tr { break-inside: avoid; }
.number { text-align: right; }
td.number, #rows td { white-space: nowrap; }
@media screen and (min-width: 701px) {
  #unusable td { vertical-align: top; }
  #unusable td:not(:first-child, :last-child) { white-space: nowrap; }
  #unusable td:first-child { min-width: 30ch; }
  #unusable td:last-child { overflow-wrap: anywhere; }
}
figure { margin: 0; break-inside: avoid; }
svg { overflow: visible; }
.tick, .marker { text-anchor: middle; }
.marker { fill: var(--text); font-weight: 700; }
figure > svg { display: block; width: 100%; font-size: 12px; fill: var(--muted); }
.frame { fill: var(--surface); }
.grid { stroke: var(--border); }
.fault { stroke: var(--text); stroke-dasharray: 4 3; }
.lost { stroke: #c8303c; }
.injection { fill: #f2cf7d; }
.rate { fill: #5b8fcb; }
.backlog { fill: #8794a5; }
.primary { --bar: #1f5799; }
.replica { --bar: #c3d3e6; }
.unreachable { --bar: #e59a2f; }
.unobserved { --bar: #e8e2d4; }
.acks { --bar: var(--text); }
.lossy { --bar: #c8303c; }
.outage { --bar: #f6d5d5; }
.primary, .replica, .unreachable, .unobserved, .acks, .lossy, .outage { fill: var(--bar); }
figcaption i { margin-right: 8px; padding-left: 4px; border-left: 12px solid var(--bar); font-style: normal; white-space: nowrap; }
@media screen and (max-width: 700px) {
  body { padding: 12px; }
  th, td { padding: 4px; }
  .attempt { padding: 10px 8px; }
  #causes .block { padding-right: 0; }
  #summary { font-size: 15px; }
  #answers h2, #matrix h2 { margin: 12px 0 6px; font-size: 17px; }
  #answers .block { padding: 10px; font-size: 14px; }
  #answers h3 { font-size: 18px; }
  .chart { display: block; }
  .bar { display: flex; flex-wrap: wrap; justify-content: space-between; margin-top: 4px; font-size: 13px; }
  .bar svg { order: 1; height: 8px; }
  .stackable thead { display: none; }
  .stackable tr { display: grid; grid-template-columns: repeat(3, 1fr); border-bottom: 1px solid var(--border); }
  .stackable td { border: 0; text-align: left; overflow-wrap: anywhere; }
  .stackable td:first-child, #unusable td:last-child { grid-column: 1 / -1; }
  .stackable td:first-child { font-weight: 700; }
  .stackable td.number:first-child::before { content: attr(data-title) " "; }
  .stackable td + td::before { content: attr(data-title); display: block; color: var(--muted); font-size: 12px; white-space: normal; }
}
@page { size: A4; margin: 14mm; }
@media print {
  body { padding: 0; font-size: 11px; }
  h1, #summary, #answers h3 { font-size: 18px; }
  h2 { font-size: 15px; }
  h3 { font-size: 12px; }
  h4, .badge, table { font-size: 9px; }
  th, td { padding: 2px 4px; }
  .attempt, small, .note, footer, figcaption, pre, ol, summary, figure > svg { font-size: 9px; }
  nav { display: none; }
  details { break-inside: avoid; }
  .columns { grid-template-columns: 1fr 1fr; }
  .scroll { overflow: visible; }
}
</style>

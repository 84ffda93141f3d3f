@import java.util.function.UnaryOperator
@import org.lossmeter.report.status.CampaignStatus
@import org.lossmeter.report.status.StatusView
@import org.lossmeter.report.view.Table
@param StatusView view
@param boolean hasReport
!{CampaignStatus status = view.status();}
!{UnaryOperator<String> findReportUrl = view::findReportUrl;}
<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>lossmeter: ${view.formatTitle()}</title>
@template.style()
<style>
main, #stale { overflow-wrap: anywhere; }
main h1 { margin-top: 10px; color: var(--text); font-size: 26px; }
main h2 { margin-top: 24px; }
progress { width: 100%; height: 14px; accent-color: #1f5799; }
#stale { position: sticky; top: 0; margin: 0 0 12px; padding: 10px 14px; border: 1px solid var(--accent); border-radius: 8px; background: var(--tint); }
#overview { display: flex; flex-wrap: wrap; gap: 8px; }
#overview a { padding: 6px 12px; border-radius: 6px; background: var(--accent); color: #fff; font-weight: 700; text-decoration: none; }
a:not([href]) { color: inherit; }
.profile { margin: 12px 0; padding: 12px 16px; border: 1px solid var(--accent); border-radius: 8px; background: var(--tint); }
.profile h2 { margin: 0; color: var(--accent); }
.profile.expected h2 { font-size: 16px; }
.evidence { display: grid; grid-template-columns: 18% minmax(0, 1fr) 24% 29%; gap: 0 12px; align-items: center; padding: 3px 0;
  border-top: 1px solid var(--border); font-size: 13px; font-variant-numeric: tabular-nums; }
.evidence svg { width: 100%; height: 12px; background: #fff; fill: var(--accent); }
.evidence line { stroke: var(--text); stroke-width: 2; }
.evidence span:nth-child(2):last-child { grid-column: 2 / -1; }
@media screen and (max-width: 700px) {
  main h1 { font-size: 20px; }
  main h2 { font-size: 17px; }
  .profile { padding: 10px; }
  .evidence { display: flex; flex-wrap: wrap; justify-content: space-between; padding: 5px 0; }
  .evidence svg { order: 1; height: 8px; margin: 3px 0; }
  #running .stackable tr, #machines .stackable tr { grid-template-columns: 1fr 3fr; }
}
</style>
<script src="status.js" defer></script>
</head>
<body>
<p id="stale" class="loss" role="alert" hidden></p>
<main>
<header><b>lossmeter: writes lost in database failovers</b>@if(status.startedAt() != null) <small>Started at ${status.startedAt()}</small>@endif</header>
<h1>${view.formatTitle()}</h1>
<p id="progress">${view.describeProgress()}@if(hasReport && !status.state().hasCoordinator()) <a href="report.html">Open the report</a>@endif</p>
<progress aria-label="Finished trials" max="${Math.max(1, status.trials().planned())}" value="${status.trials().finished()}"></progress>
<p id="overview">
@for(CampaignStatus.Profile profile : view.listProfiles())
  @if(profile.answer() != null)
    <a class="${profile.answer().getLabel()}" href="#profile-${status.profiles().indexOf(profile)}">${StatusView.formatHeading(profile)}</a>
  @endif
@endfor
</p>
@if(!status.findings().isEmpty())
  <section id="findings">
    <h2>Findings</h2>
    <p>${view.describeFindings()}</p>
    @template.table(table = view.tabulateFindings(), firstCellUrl = findReportUrl, stackable = true)
  </section>
@endif
@for(CampaignStatus.Profile profile : view.listProfiles())
  <section id="profile-${status.profiles().indexOf(profile)}" class="profile  ${profile.answer() == null ? "expected" : profile.answer().getLabel()}">
    <h2>${StatusView.formatHeading(profile)}</h2>
    <p>${view.describeProfile(profile)}</p>
    <details id="faults-${status.profiles().indexOf(profile)}" open="${profile.answer() != null}">
      <summary>By fault</summary>
      @for(CampaignStatus.Fault fault : profile.faults())
        <div class="evidence">
          <b>${fault.fault()}</b>
          @if(StatusView.showsBounds(profile))
            <svg aria-hidden="true"><rect width="${view.computeBarPercent(fault)}%" height="100%"></rect><line x1="${StatusView.TARGET_PERCENT}%" x2="${StatusView.TARGET_PERCENT}%" y1="-2" y2="120%"></line></svg>
            <span>${StatusView.describeBound(fault)}</span>
          @endif
          <span>${StatusView.describeLoss(fault)}</span>
        </div>
      @endfor
      @if(StatusView.showsBounds(profile))
        <p class="note">Each bar shrinks with its fault's risk, on a logarithmic scale. The line marks what a yes allows.</p>
      @endif
    </details>
  </section>
@endfor
@if(status.state() == CampaignStatus.State.RUNNING)
  !{Table machines = view.tabulateMachines();}
  <section id="machines">
    <h2>Machines</h2>
    <p>${view.describeMachines()}</p>
    @if(!machines.rows().isEmpty())
      @template.table(table = machines, stackable = true)
    @endif
  </section>
  <section id="running">
    <h2>Running</h2>
    <p>${view.describeAttempts()}</p>
    @if(!status.runningAttempts().isEmpty())
      <details id="attempt-table" open="${status.runningAttempts().size() <= 10}">
        <summary>Attempts</summary>
        @template.table(table = view.tabulateAttempts(), stackable = true)
      </details>
    @endif
  </section>
@endif
<p class="note">This page updates itself and changes nothing. Scripts can read <a href="status.json">status.json</a>.</p>
</main>
</body>
</html>

@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.html.MatrixCell
@import org.lossmeter.report.view.ControlProof
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.ProfileView
@import org.lossmeter.report.view.Timings
@import org.lossmeter.result.CampaignRow
@param CampaignPage page
<div class="scroll"><table class="matrix">
<thead><tr>
  <th>Fault <small>Can it expose loss?</small></th>
  @for(ProfileView profile : page.profiles())
    <th>${profile.getName()} <small>${Phrases.describeExpectation(profile.getProfile().expectation())}</small></th>
  @endfor
</tr></thead>
<tbody>
@for(String fault : page.listFaults())
  !{ControlProof proof = page.report().result().controlProofs().get(fault);}
  <tr>
    <th>${fault} <small>${proof == null ? "" : proof.getDescription()}</small></th>
    @for(ProfileView profile : page.profiles())
      <td data-title="${profile.getName()}" class="${page.findCells(profile, fault).isEmpty() ? "unplanned" : null}">
      @for(MatrixCell cell : page.findCells(profile, fault))
        !{CampaignRow row = cell.row();}
        <div id="${cell.anchor()}" class="${CampaignPage.getStyle(profile, row.totals())}">
          <a href="${cell.findWorstUrl()}">${Phrases.describeLoss(row.totals())}</a>
          <small>down ${profile.computeTimings(row).formatDowntime(Timings.Distribution::p50)}${row.lossProbabilityBound() != null && row.totals().countWithLoss() == 0 ? "; risk up to " + Phrases.formatPercent(row.lossProbabilityBound()) : ""}</small>
        </div>
      @else
        <div>not planned</div>
      @endfor
      </td>
    @endfor
  </tr>
@endfor
</tbody>
</table></div>
<p class="note">Each cell links to its worst trial, and gives the median downtime. The risk is the exact one-sided 95% upper
  limit on the probability that a round loses writes. A clean cell says less if no control lost writes under its fault.</p>

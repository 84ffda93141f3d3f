@import org.lossmeter.result.CampaignRow
@import org.lossmeter.report.view.ProfileView
@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.view.Phrases
@param CampaignPage page
<div class="scroll"><table class="matrix">
<thead><tr>
  <th>Fault</th>
  @for(ProfileView profile : page.profiles())
    <th>${profile.getName()} <small>${Phrases.describeExpectation(profile.getProfile().expectation())}</small></th>
  @endfor
</tr></thead>
<tbody>
@for(String fault : page.listFaults())
  <tr>
    <th>${fault}</th>
    @for(ProfileView profile : page.profiles())
      <td>
      @for(CampaignRow row : CampaignPage.findRows(profile, fault))
        <div class="${CampaignPage.getStyle(profile, row.totals())}">
          <a href="${CampaignPage.findWorstUrl(profile, row)}">${Phrases.describeLoss(row.totals())}</a>
          @if(row.lossProbabilityBound() != null && row.totals().countWithLoss() == 0)
            <small>risk up to ${Phrases.formatPercent(row.lossProbabilityBound())}</small>
          @endif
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
<p class="note">The risk is the exact one-sided 95% upper limit on the probability that the fault loses writes.
  Each cell links to its worst trial.</p>

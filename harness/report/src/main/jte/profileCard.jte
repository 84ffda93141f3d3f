@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.ProfileView
@import org.lossmeter.result.Answer
@param CampaignPage page
@param ProfileView profile
!{String worstUrl = page.findWorstUrl(profile);}
<div class="card ${CampaignPage.getStyle(profile)}">
  <h3>${profile.getName()}: <span class="answer">${profile.formatAnswer()}</span></h3>
  <p>${profile.explainAnswer()}
    @if(profile.findAnswer().orElse(null) == Answer.NOT_YET && profile.getProfile().totals().unresolvedAttempts() > 0)
      <a href="#findings">Show them</a>
    @endif
  </p>
  <p><span class="result">${Phrases.describeLoss(profile.getProfile().totals())}</span>
    @if(worstUrl != null)
      <a href="${worstUrl}">Worst trial</a>
    @endif
  </p>
  @if(profile.getProfile().totals().uncountedFaults() > 0)
    <p>${Numbers.formatCount(profile.getProfile().totals().uncountedFaults(), "injected fault")} went uncounted.</p>
  @endif
  <p>${page.describeCaveat(profile)}</p>
  <p>${profile.computeTimings().describeTimings()}</p>
  <p class="note">Tested: ${profile.describeTested()}; build ${profile.getProfile().buildVersion()}.</p>
  @if(!profile.listServerSettings().isEmpty())
    <p class="note">The servers reported: ${String.join(", ", profile.listServerSettings())}</p>
  @endif
</div>

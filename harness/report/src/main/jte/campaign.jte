@import org.lossmeter.common.Numbers
@import org.lossmeter.report.CampaignResult
@import org.lossmeter.report.Finding
@import org.lossmeter.report.html.AttemptEntry
@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.view.CampaignTables
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.ProfileView
@import org.lossmeter.report.view.Table
@param CampaignPage page
!{CampaignResult result = page.report().result();}
!{Table unusableAttempts = CampaignTables.tabulateUnusableAttempts(result);}
!{int omittedCount = result.totals().attempts() - page.attemptSections().size();}
@template.layout(title = "lossmeter campaign: " + result.verdict().getLabel(), content = @`
<header>
  <b>lossmeter campaign report</b>
  <small>${page.describePeriod()}</small>
</header>
<h1 class="question">${Phrases.QUESTION}</h1>
<section class="cards" id="answers">
@for(ProfileView profile : page.listTestedProfiles())
  @template.profileCard(profile)
@else
  <div class="card inconclusive"><h3>Not from this campaign: no profile is under test.</h3></div>
@endfor
</section>
<section class="verdict ${result.verdict().getLabel()}">
  <p><span class="badge" id="verdict">${result.verdict().getLabel()}</span>
    <span id="headline">${result.headline()}</span></p>
  <p class="note">${CampaignTables.describeTotals(result)}
    ${CampaignTables.describeCalibration(result).map(text -> "Calibration " + text).orElse("")}</p>
</section>
<section class="cards">
@for(ProfileView profile : page.listOtherProfiles())
  @template.profileCard(profile)
@endfor
</section>
<section id="findings">
  @template.list("Findings", result.findings().stream().map(Finding::message).toList())
  @template.list("Warnings", result.warnings())
  @template.list("Since the previous campaign", page.report().changes())
</section>
<section id="matrix">
  <h2>Lost writes by fault and profile</h2>
  @template.matrix(page)
</section>
<section id="rows">
  <h2>Counts</h2>
  @for(ProfileView profile : page.profiles())
    <div class="profile">
      <h3>${CampaignTables.describeProfile(profile)}</h3>
      @template.table(table = CampaignTables.tabulateRows(profile), stackable = true)
    </div>
  @endfor
  <div class="note">@template.list("Columns", CampaignTables.COLUMN_NOTES)</div>
</section>
<section id="unusable">
  <h2>Invalid and inconclusive attempts</h2>
  @if(unusableAttempts.rows().isEmpty())
    <p>None.</p>
  @else
    @template.table(table = unusableAttempts, firstCellUrl = AttemptEntry::formatReportUrl, stackable = true)
  @endif
</section>
<section id="attempts">
  <h2>Trials</h2>
  @if(omittedCount > 0)
    <p>To limit this file's size, it omits the details of ${Numbers.formatCount(omittedCount, "attempt")}, starting with
      those without loss. The tables above count them, and each has a report in its own directory.</p>
  @endif
  @for(String section : page.attemptSections())
    <%-- Each section is the escaped output of attempt.jte. --%>
    $unsafe{section}
  @endfor
</section>
`)

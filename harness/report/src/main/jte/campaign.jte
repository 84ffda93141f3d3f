@import org.lossmeter.common.Numbers
@import org.lossmeter.report.CampaignResult
@import org.lossmeter.report.Finding
@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.html.MatrixCell
@import org.lossmeter.report.view.CampaignTables
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.ProfileCause
@import org.lossmeter.report.view.ProfileTables
@import org.lossmeter.report.view.ProfileView
@import org.lossmeter.report.view.Table
@param CampaignPage page
!{CampaignResult result = page.report().result();}
!{Table unusableAttempts = CampaignTables.tabulateUnusableAttempts(result);}
@template.layout(title = "lossmeter campaign: " + result.verdict().getLabel(), content = @`
<header>
  <b>lossmeter campaign report</b>
  <small>${page.describePeriod()}</small>
</header>
<h1 class="question">${Phrases.QUESTION}</h1>
@if(page.listTestedProfiles().size() > 1)
  <p class="overview">
  @for(ProfileView profile : page.listTestedProfiles())
    <span class="badge ${CampaignPage.getStyle(profile)}">${profile.getName()}: ${profile.formatAnswer()}</span>
  @endfor
  </p>
@endif
<section class="cards" id="answers">
@for(ProfileView profile : page.listTestedProfiles())
  @template.profileCard(page, profile)
@else
  <div class="card inconclusive"><h3>Not from this campaign: no profile is under test.</h3></div>
@endfor
</section>
<section id="comparison">
  <h2>Profiles compared</h2>
  @template.table(table = CampaignTables.tabulateProfiles(page.profiles()), stackable = true)
  <p class="note">A round is one injection of a fault and its failover or recovery; a trial is one run of one or more rounds.
    ${ProfileTables.TIMING_NOTE} Profiles that ran different faults
    are comparable only <a href="#timings">by fault</a>.</p>
</section>
<nav>
  <a href="#causes">Causes and fixes</a> <a href="#matrix">Loss by fault</a> <a href="#findings">Verdict and controls</a>
  <a href="#timings">Downtime and latency</a> <a href="#rows">Counts</a> <a href="#evidence">Strength of the evidence</a>
  <a href="#attempts">Trials</a>
</nav>
<section id="causes">
  <h2>Causes and fixes</h2>
  @for(ProfileCause cause : ProfileCause.listCauses(page.profiles(), result.settings()))
    <div class="cause ${cause.profile().getProfile().isUnderTest() ? "loss" : "expected"}">
      <header><h3>${cause.formatHeading()}</h3> <a href="${page.findUrl(cause.worst().directory())}">Worst trial</a></header>
      @template.cause(cause.cause())
    </div>
  @else
    <p>No counted write was lost, apart from any calibration.</p>
  @endfor
</section>
<section id="matrix">
  <h2>Lost writes by fault and profile</h2>
  @template.matrix(page)
</section>
<section id="findings" class="${result.verdict().getLabel()}">
  <h2>Verdict and controls</h2>
  <p><span class="badge" id="verdict">${result.verdict().getLabel()}</span>
    <span id="headline">${result.headline()}</span></p>
  <p class="note">${CampaignTables.describeTotals(result)}
    ${CampaignTables.describeCalibration(result).map(text -> "Calibration " + text).orElse("")}</p>
  @template.list("Findings", result.findings().stream().map(Finding::message).toList())
  @template.list("Warnings", result.warnings())
  @template.list("Since the previous campaign", page.report().changes())
  <div class="cards">
  @for(ProfileView profile : page.listOtherProfiles())
    @template.profileCard(page, profile)
  @endfor
  </div>
</section>
<section id="timings">
  <h2>Downtime and latency</h2>
  @template.profileTables(page.profiles(), ProfileTables::tabulateTimings)
</section>
<section id="rows">
  <h2>Counts</h2>
  <div class="note">@template.list("Columns", ProfileTables.COLUMN_NOTES)</div>
  @template.profileTables(page.profiles(), ProfileTables::tabulateCounts)
</section>
<section id="evidence">
  <h2>Strength of the evidence</h2>
  @template.profileTables(page.profiles(), ProfileTables::tabulateEvidence)
</section>
<section id="unusable">
  <h2>Invalid and inconclusive attempts</h2>
  @if(unusableAttempts.rows().isEmpty())
    <p>None.</p>
  @else
    @template.table(table = unusableAttempts, firstCellUrl = page::findUrl, stackable = true)
  @endif
</section>
<section id="attempts">
  <h2>Trials, worst first</h2>
  @for(MatrixCell cell : page.cells())
    !{int omittedCount = cell.entries().size() - page.listSections(cell).size();}
    <h3>${cell.profile().getName()}, ${Phrases.describeFault(cell.row())} <small>${Phrases.describeLoss(cell.row().totals())}</small></h3>
    @for(String section : page.listSections(cell))
      <%-- Each section is the escaped output of attempt.jte. --%>
      $unsafe{section}
    @endfor
    @if(omittedCount > 0)
      <p class="note">To limit this file's size, it omits ${Numbers.formatCount(omittedCount, "further attempt")}, none of them worse.
        The tables count them, and each has a report in its own directory.</p>
    @endif
  @endfor
</section>
`)

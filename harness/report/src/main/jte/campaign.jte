@import java.util.function.UnaryOperator
@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.html.LossBar
@import org.lossmeter.report.view.Block
@import org.lossmeter.report.view.CampaignView
@import org.lossmeter.report.view.Section
@param CampaignPage page
!{var sections = page.view().listSections();}
!{UnaryOperator<String> findUrl = page::findUrl;}
@template.layout(title = "lossmeter campaign: " + page.view().report().result().verdict().getLabel(), content = @`
<header>
  <b>lossmeter: writes lost in database failovers</b>
  <small>${page.describePeriod()}</small>
</header>
<h1 id="summary">${page.view().summarizeTestedProfiles()} <small>${page.view().summarizeControls()}</small></h1>
@for(Section section : sections)
  !{boolean isChart = section.id().equals(CampaignView.LOSS_BY_FAULT);}
  <section id="${section.id()}">
    <h2>${section.heading()}</h2>
    @if(isChart)
      @template.lossChart(page)
    @else
      <div>
      @for(Block block : section.blocks())
        @template.block(block = block, worstUrl = block.attemptDirectory() == null ? null : page.findUrl(block.attemptDirectory()),
          firstCellUrl = section.id().equals(CampaignView.UNUSABLE_ATTEMPTS) || section.id().equals(CampaignView.CONTINUATIONS) ? findUrl : null)
      @endfor
      </div>
    @endif
    @for(String note : section.notes())
      <p class="note">${note}</p>
    @endfor
  </section>
  @if(isChart)
    <nav>
    @for(Section later : sections.subList(sections.indexOf(section) + 1, sections.size()))
      <a href="#${later.id()}">${later.heading()}</a>
    @endfor
      <a href="#attempts">Trials</a>
    </nav>
  @endif
@endfor
<section id="attempts">
  <h2>Trials, worst first</h2>
  @for(LossBar bar : page.listWorstBarsFirst())
    !{int omittedCount = bar.entries().size() - page.listAttemptSections(bar).size();}
    <h3>${bar.result().profile().getName()}, ${bar.result().formatFault()} <small>${bar.result().describeLoss()}</small></h3>
    @for(String section : page.listAttemptSections(bar))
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

@import org.lossmeter.report.comparison.ComparisonView
@import org.lossmeter.report.view.Block
@import org.lossmeter.report.view.Section
@param ComparisonView view
@template.layout(title = "lossmeter comparison", content = @`
<style>
.comparison td, .comparison h2, .comparison p { overflow-wrap: anywhere; }
.comparison .block:first-child:has(p) { padding: 10px 16px; background: var(--tint); border: 1px solid var(--accent); border-radius: 8px; }
.comparison .block:first-child:has(p) h3 { margin: 0; color: var(--accent); font-size: 20px; }
@media screen and (max-width: 700px) { .comparison .stackable tr { grid-template-columns: 1fr 1fr; } }
</style>
<header><b>lossmeter: comparison of two campaigns</b></header>
@for(String side : view.describeSides())
  <p>${side}</p>
@endfor
@for(Section section : view.listSections())
  <section id="${section.id()}" class="comparison">
    <h2>${section.heading()}</h2>
    <div>
    @for(Block block : section.blocks())
      @template.block(block = block)
    @endfor
    </div>
  </section>
@endfor
@for(String note : ComparisonView.NOTES)
  <p class="note">${note}</p>
@endfor
`)

package org.lossmeter.report.view;

import java.util.List;

/**
 * One part of a report, which the text, Markdown and HTML formats lay out.
 *
 * @param id the section's HTML anchor
 * @param blocks empty ones are dropped
 * @param notes definitions of the section's terms, which the terminal omits
 */
public record Section(String id, String heading, List<Block> blocks, List<String> notes) {
  public Section {
    blocks = blocks.stream().filter(block -> !block.isEmpty()).toList();
  }

  static Section of(String id, String heading, Block... blocks) {
    return new Section(id, heading, List.of(blocks), List.of());
  }
}

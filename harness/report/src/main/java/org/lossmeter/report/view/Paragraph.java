package org.lossmeter.report.view;

/** Unescaped text after a {@code label}, which may be empty. */
public record Paragraph(Kind kind, String label, String text) {
  public enum Kind {
    TEXT,
    FINDING,
    NOTE,
    COMMAND
  }

  static Paragraph of(String label, String text) {
    return new Paragraph(Kind.TEXT, label, text);
  }

  public String formatLine() {
    return label.isEmpty() ? text : label + ": " + text;
  }
}

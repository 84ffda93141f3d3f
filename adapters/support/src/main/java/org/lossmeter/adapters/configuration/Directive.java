package org.lossmeter.adapters.configuration;

/**
 * One setting of a configuration file.
 *
 * @param name the canonical name
 * @param source the line as written
 */
public record Directive(String name, String value, SourceLine source) {}

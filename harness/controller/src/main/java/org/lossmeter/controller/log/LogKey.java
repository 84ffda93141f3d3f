package org.lossmeter.controller.log;

/** The name of one entry of the {@link ControllerLog} and the type of its value. */
public record LogKey<T>(String name, Class<T> type) {}

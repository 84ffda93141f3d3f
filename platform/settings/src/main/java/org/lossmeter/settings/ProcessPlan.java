package org.lossmeter.settings;

import org.lossmeter.common.Endpoint;

/** Where one process runs and listens. */
public record ProcessPlan(String name, Role role, int number, Endpoint agent, Endpoint address) {}

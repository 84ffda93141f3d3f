package org.lossmeter.control;

import java.util.List;
import org.lossmeter.settings.FaultStep;

/** A fault step whose targets and peers are process names. {@code id} is unique in the attempt. */
public record BoundStep(String id, FaultStep step, List<String> targets, List<String> peers) {}

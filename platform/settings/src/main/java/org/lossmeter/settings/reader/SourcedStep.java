package org.lossmeter.settings.reader;

import org.lossmeter.common.UsageException;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.yaml.Value;

/** A step and the YAML that it was read from, so that a later check can name its line. */
record SourcedStep(FaultStep step, Value source) {
  UsageException createError(String problem) {
    return source.createError(
        "step \"" + step.name() + "\" (" + step.action().getLabel() + "): " + problem);
  }
}

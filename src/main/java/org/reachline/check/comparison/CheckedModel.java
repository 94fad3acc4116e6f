package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.check.Result;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.text.Definitions;
import org.reachline.semantics.warning.Warning;

/** One side of a comparison: a valid model with its result. Not thread-safe. */
final class CheckedModel {
    final ParsedModel parsed;
    final Definitions text;
    final Result result;
    private final Map<String, Integer> indexes = new HashMap<>();

    CheckedModel(Sources sources, Result result) {
        parsed = ModelReader.parse(sources);
        text = ModelReader.definitions(sources);
        this.result = result;
        nets().forEach(net -> indexes.put(net.name(), indexes.size()));
    }

    Model model() {
        return parsed.model();
    }

    List<Configuration> nets() {
        return model().configurations();
    }

    boolean has(String configuration) {
        return indexes.containsKey(configuration);
    }

    int indexOf(String configuration) {
        return requireNonNull(indexes.get(configuration));
    }

    Configuration net(String configuration) {
        return nets().get(indexOf(configuration));
    }

    boolean isComplete() {
        return result instanceof Result.Complete;
    }

    /** Without a verdict, only the initial configuration is sure to be entered. */
    Set<String> surelyEntered() {
        return result instanceof Result.Complete complete
                ? complete.entered()
                : Set.of(nets().get(model().initial()).name());
    }

    /** Without a verdict, any configuration may be entered. */
    Set<String> perhapsEntered() {
        return isComplete() ? surelyEntered() : indexes.keySet();
    }

    List<Warning> warnings() {
        return result instanceof Result.Complete complete ? complete.warnings() : List.of();
    }
}

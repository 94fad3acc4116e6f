package org.reachline.tools.generate.night;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.Modules;
import org.reachline.tools.generate.line.Requirement;

/** The parts of the firm's model that one engineer edits: the shared modules, and one line with its properties. Immutable. */
record WorkingCopy(Map<String, String> library, LinePlan plan, Line line, List<Requirement> requirements) {
    static WorkingCopy of(LinePlan plan) {
        WorkingCopy plain = new WorkingCopy(Modules.LIBRARY, plan, plan.design(), List.of());
        return plan.hasProperties() ? plain.withRequirements(LineRequirements.usual(plain)) : plain;
    }

    WorkingCopy with(Line changed) {
        return new WorkingCopy(library, plan, changed, requirements);
    }

    WorkingCopy withRequirements(List<Requirement> changed) {
        return new WorkingCopy(library, plan, line, changed);
    }

    WorkingCopy withLibrary(Map<String, String> changed) {
        return new WorkingCopy(changed, plan, line, requirements);
    }

    String module(String name) {
        return requireNonNull(library.getOrDefault(name, line.modules().get(name)));
    }

    WorkingCopy withModule(String name, String text) {
        return library.containsKey(name)
                ? withLibrary(replaced(library, name, text))
                : with(line.withModules(replaced(line.modules(), name, text)));
    }

    /** Tells whether the line, its properties or a shared module that it uses, differs in the other copy. */
    boolean differsFrom(WorkingCopy other) {
        return !line.equals(other.line)
                || !requirements.equals(other.requirements)
                || library.keySet().stream()
                        .anyMatch(name -> line.uses(name) && !module(name).equals(other.module(name)));
    }

    private static Map<String, String> replaced(Map<String, String> modules, String name, String text) {
        return ImmutableMap.<String, String>builder()
                .putAll(modules)
                .put(name, text)
                .buildKeepingLast();
    }
}

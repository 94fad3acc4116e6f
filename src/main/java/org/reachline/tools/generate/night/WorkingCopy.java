package org.reachline.tools.generate.night;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.Modules;

/** The parts of the firm's model that one engineer edits: the shared modules, and one line. Immutable. */
record WorkingCopy(Map<String, String> library, LinePlan plan, Line line) {
    static WorkingCopy of(LinePlan plan) {
        return new WorkingCopy(Modules.LIBRARY, plan, plan.design());
    }

    WorkingCopy with(Line changed) {
        return new WorkingCopy(library, plan, changed);
    }

    String module(String name) {
        return requireNonNull(library.getOrDefault(name, line.modules().get(name)));
    }

    WorkingCopy withModule(String name, String text) {
        return library.containsKey(name)
                ? new WorkingCopy(replaced(library, name, text), plan, line)
                : with(line.withModules(replaced(line.modules(), name, text)));
    }

    /** Tells whether the line, or a shared module that it uses, differs in the other copy. */
    boolean differsFrom(WorkingCopy other) {
        return !line.equals(other.line)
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

package org.reachline.check.comparison;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Instance;
import org.reachline.model.language.ControllerSettings;
import org.reachline.model.language.text.ModuleDemands;

/** Pairs each controller of a revision with those of the old model whose place it takes. */
final class ControllerSuccessions {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final List<Succession> all = new ArrayList<>();

    /** The pairs of an old and a revised module that have been compared, with the module around them if that is unused. */
    private final Set<List<String>> compared = new HashSet<>();

    /**
     * One place of a controller in both models.
     *
     * @param path that of the instance, or empty if it is the module itself
     * @param where as a {@link Loss} has it
     */
    record Succession(String path, String where, ControllerSettings before, ControllerSettings after) {
        String prefix() {
            return path.isEmpty() ? "" : path + ".";
        }
    }

    private ControllerSuccessions(CheckedModel old, CheckedModel revised) {
        this.old = old;
        this.revised = revised;
    }

    /** A module is listed only if none of its instances stands for it. The default checks of a controller without a successor are gone. */
    static List<Succession> between(CheckedModel old, CheckedModel revised) {
        ControllerSuccessions successions = new ControllerSuccessions(old, revised);
        if (!old.controllers.isEmpty()) {
            revised.names().forEach(successions::addConfiguration);
            ModuleDemands modules = old.text.demands();
            for (String module : modules.withUsers(old.controllers.keySet())) {
                successions.addModule(
                        module, revised.text.demands().successorOf(module, modules), "", Loss.MODULE + module);
            }
        }
        return successions.all;
    }

    /** An instance that the old model did not have here succeeds that of the nearest base that had it. */
    private void addConfiguration(String where) {
        List<String> lineage = Stream.iterate(where, name -> name != null, revised.parsed.bases()::get)
                .filter(old::has)
                .toList();
        for (Instance instance : revised.assumed(where).instances.values()) {
            lineage.stream()
                    .flatMap(name ->
                            Stream.ofNullable(old.assumed(name).instances.get(instance.path())))
                    .findFirst()
                    .ifPresent(earlier -> {
                        compared.add(List.of(earlier.module(), instance.module()));
                        add(earlier.module(), instance.module(), instance.path(), where);
                    });
        }
    }

    private void addModule(String before, String after, String path, String where) {
        if (!compared.add(path.isEmpty() ? List.of(before, after) : List.of(before, after, where))) {
            return;
        }
        add(before, after, path, where);
        var successors = revised.text.demands().parts(after);
        old.text.demands().parts(before).forEach((name, module) -> {
            String successor = successors.get(name);
            // A module that keeps its name is compared on its own.
            if (successor != null && !successor.equals(module)) {
                addModule(module, successor, path.isEmpty() ? name : path + "." + name, where);
            }
        });
    }

    private void add(String oldModule, String module, String path, String where) {
        ControllerSettings before = old.controllers.get(oldModule);
        ControllerSettings after = revised.controllers.get(module);
        if (before != null && after != null) {
            all.add(new Succession(path, where, before, after));
        }
    }
}

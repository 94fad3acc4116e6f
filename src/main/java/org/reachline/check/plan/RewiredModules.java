package org.reachline.check.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.check.Reuse;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.language.ParsedModel;

/**
 * Finds the modules that a result calls changed only because their condition inputs have other sources. A task has those sources
 * written into its guards, so it takes the model's text to tell.
 */
final class RewiredModules {
    private final Result.Complete result;

    /** By configuration and module, the hashes of the instances that are called changed and read conditions. */
    private final SetMultimap<List<String>, Long> suspects = HashMultimap.create();

    RewiredModules(ParsedModel model, Result.Complete result) {
        this.result = result;
        Map<String, ConfigurationResult> rows = Maps.uniqueIndex(result.configurations(), ConfigurationResult::name);
        for (Configuration net : model.model().configurations()) {
            ConfigurationResult row = rows.get(net.name());
            Set<String> changed =
                    row == null ? Set.of() : Set.copyOf(row.reuse().changed());
            for (Instance instance : ModuleHashes.basicInstances(net)) {
                Long guards = model.guardHashes().get(instance.module());
                if (guards != null && changed.contains(instance.module())) {
                    suspects.put(List.of(net.name(), instance.module()), ModuleHashes.asWritten(instance, net, guards));
                }
            }
        }
    }

    boolean mayExist() {
        return !suspects.isEmpty();
    }

    /** Returns the result without them, and has the store remember the others. May block. */
    Result leaveOut(StoredResults store) {
        Set<Long> unseen =
                Set.copyOf(store.unseenModules(Maps.uniqueIndex(Set.copyOf(suspects.values()), Object::toString))
                        .values());
        store.putModules(unseen);
        return result.withConfigurations(result.configurations().stream()
                .map(row -> withOnly(unseen, row))
                .toList());
    }

    private ConfigurationResult withOnly(Set<Long> unseen, ConfigurationResult row) {
        Reuse reuse = row.reuse();
        List<String> changed = reuse.changed().stream()
                .filter(module -> {
                    Set<Long> hashes = suspects.get(List.of(row.name(), module));
                    return hashes.isEmpty() || !Collections.disjoint(unseen, hashes);
                })
                .toList();
        return new ConfigurationResult(
                row.name(),
                row.states(),
                row.edges(),
                row.deadlock(),
                row.deadlockAllowed(),
                row.violated(),
                row.counterexamples(),
                new Reuse(reuse.source(), reuse.reused(), reuse.rebuilt(), changed));
    }
}

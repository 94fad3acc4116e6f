package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.reachline.check.Answer;
import org.reachline.check.Reuse;
import org.reachline.compose.ComponentUse;
import org.reachline.model.Instance;
import org.reachline.task.Goal;
import org.reachline.task.Share;
import org.reachline.task.Witness;

/** The answer for a part. The shares and witnesses use the indexes of the whole model. */
record PartAnswer(Part part, Answer answer, Map<Integer, Share> shares, List<Witness> witnesses) {
    boolean complete() {
        return answer.outcome().complete();
    }

    /** Returns the witnesses of deadlocks and violations. */
    Stream<Witness> findings() {
        return witnesses.stream().filter(witness -> witness.goal().kind() != Goal.Kind.EXIT);
    }

    Stream<Witness> exits() {
        return witnesses.stream().filter(witness -> witness.goal().kind() == Goal.Kind.EXIT);
    }

    /** Tells how one of the part's configurations was answered. */
    Reuse reuse(int configuration) {
        Map<String, Instance> instances =
                part.canonical().instancesByDecodedPath(part.configurations().indexOf(configuration));
        Set<String> reused = new TreeSet<>();
        SortedMap<String, Instance> rebuilt = new TreeMap<>();
        for (ComponentUse use : answer.components()) {
            Instance instance = instances.get(use.instance());
            if (instance != null && use.built()) {
                rebuilt.put(instance.path(), instance);
            } else if (instance != null) {
                reused.add(instance.path());
            }
        }
        List<String> changed = rebuilt.values().stream()
                .filter(instance -> !hasPartAmong(instance, rebuilt.keySet()))
                .map(Instance::module)
                .distinct()
                .sorted()
                .toList();
        return new Reuse(answer.source(), List.copyOf(reused), List.copyOf(rebuilt.keySet()), changed);
    }

    private static boolean hasPartAmong(Instance instance, Set<String> paths) {
        return instance.children().stream()
                .anyMatch(child -> paths.contains(child.path()) || hasPartAmong(child, paths));
    }
}

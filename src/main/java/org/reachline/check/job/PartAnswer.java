package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.check.Answer;
import org.reachline.check.Reuse;
import org.reachline.compose.ComponentUse;
import org.reachline.model.Instance;
import org.reachline.task.Goal;
import org.reachline.task.Share;
import org.reachline.task.Witness;

/** The answer for a part. The shares and witnesses use the indexes of the whole model. */
record PartAnswer(ModelPart part, Answer answer, Map<Integer, Share> shares, List<Witness> witnesses) {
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
        return new Reuse(
                answer.source(),
                names(spaces(false), instances, Instance::path),
                names(spaces(true), instances, Instance::path),
                names(answer.changed().stream(), instances, Instance::module));
    }

    private Stream<String> spaces(boolean built) {
        return answer.components().stream().filter(use -> use.built() == built).map(ComponentUse::instance);
    }

    private static List<String> names(
            Stream<String> decodedPaths, Map<String, Instance> instances, Function<Instance, String> name) {
        return decodedPaths
                .filter(instances::containsKey)
                .map(instances::get)
                .map(name)
                .distinct()
                .sorted()
                .toList();
    }
}

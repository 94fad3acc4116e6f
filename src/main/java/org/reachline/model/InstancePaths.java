package org.reachline.model;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.text.Normalizer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells what a user's name for an instance or a configuration stands for. */
public final class InstancePaths {
    private InstancePaths() {}

    /** Whether a path is the name itself, lies inside that instance, or is an element of that array, as {@code oven[2].door} is of {@code oven}. A controller's reaction follows its path after a colon. */
    public static boolean covers(String name, String path) {
        return path.startsWith(name)
                && (path.length() == name.length() || ".[:".indexOf(path.charAt(name.length())) >= 0);
    }

    /** Returns a name as the model spells it: in NFC, and without blanks between its indices. */
    public static String normalized(String name) {
        return Normalizer.normalize(name.strip(), Normalizer.Form.NFC).replaceAll(",\\s+(?=[^\\[]*])", ",");
    }

    /** Returns the instances of a configuration at all depths, each before its children. */
    public static Stream<Instance> in(Configuration configuration) {
        return Streams.stream(Traverser.forTree(Instance::children).depthFirstPreOrder(configuration.instances()));
    }

    /** Returns the paths of the instances of all configurations. */
    public static Set<String> in(Model model) {
        return model.configurations().stream()
                .flatMap(InstancePaths::in)
                .map(Instance::path)
                .filter(path -> !path.isEmpty())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}

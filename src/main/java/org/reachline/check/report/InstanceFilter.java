package org.reachline.check.report;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.model.InstancePaths;
import org.reachline.model.Model;
import org.reachline.model.language.diagnostic.Spelling;

/** Accepts the places and transitions of some instances, by their full names. Without any instance, it accepts all. */
public record InstanceFilter(List<String> instances) implements Predicate<String> {
    public static final InstanceFilter ALL = new InstanceFilter(List.of());

    /** Throws {@link IllegalArgumentException} if no configuration has one of them. */
    public static InstanceFilter of(Model model, List<String> typed) {
        List<String> names = typed.stream().map(InstancePaths::normalized).toList();
        for (String name : names) {
            Set<String> paths = InstancePaths.in(model);
            checkArgument(
                    paths.stream().anyMatch(path -> InstancePaths.covers(name, path)),
                    "the model has no instance '%s'%s",
                    name,
                    Spelling.suggestion(name, paths));
        }
        return new InstanceFilter(names);
    }

    @Override
    public boolean test(String name) {
        return instances.isEmpty() || instances.stream().anyMatch(instance -> InstancePaths.covers(instance, name));
    }
}

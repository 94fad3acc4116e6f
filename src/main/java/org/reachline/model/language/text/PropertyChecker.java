package org.reachline.model.language.text;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.Reference;

/** Checks the names in the properties and the {@code fair} and {@code rare} lines of one module or configuration. */
record PropertyChecker(Resolver resolver) {
    void check() {
        resolver.block().properties.values().forEach(member -> property(member.declared()));
        resolver.block()
                .fairness
                .forEach(line -> require(
                        line.transition(),
                        "transition",
                        ownerOf(line.transition()).transitions.names()));
    }

    private void property(Declaration.Property declared) {
        PropertyResolver.requireOwnName(declared.name());
        PropertyExpression response = declared.response();
        if (response == null) {
            formula(declared.formula());
            return;
        }
        PropertyNames.requireStepBeforeLeast(declared, isStep(declared.formula()));
        var _ = isStep(response.withoutExcuse());
        response.excuse().ifPresent(this::formula);
        resolver.number(declared.least());
        resolver.number(declared.limit());
    }

    /** Checks a side of a {@code leads to}. */
    private boolean isStep(PropertyExpression side) {
        Optional<Reference> path = side.lonePath();
        if (side instanceof PropertyExpression.Deadlock deadlock
                && resolver.block().hasStep(deadlock.word())) {
            throw deadlock.ambiguous();
        }
        if (path.isEmpty()) {
            formula(side);
            return false;
        }
        MemberBlock owner = ownerOf(path.orElseThrow());
        Set<String> names =
                Sets.union(owner.places.names(), Sets.union(owner.transitions.names(), owner.outputs.names()));
        require(path.orElseThrow(), "place, transition or output", names);
        return owner.hasStep(path.orElseThrow().last());
    }

    private void formula(PropertyExpression formula) {
        switch (formula) {
            case PropertyExpression.Atom(Expression test) -> resolver.formula(test);
            case PropertyExpression.Bracketed(PropertyExpression.Atom name) -> formula(name);
            case PropertyExpression.Deadlock deadlock -> {
                if (resolver.block().places.has(deadlock.word())
                        || resolver.block().hasConditionOutput(deadlock.word())) {
                    throw deadlock.ambiguous();
                }
            }
            case PropertyExpression.In(Name configuration, Name _) ->
                throw configuration.error(
                        "a property in a module or configuration is judged within one configuration, so it cannot have 'in'; move it to the top level");
            case PropertyExpression.Live(Reference path) ->
                require(
                        path,
                        "transition or instance",
                        Sets.union(
                                ownerOf(path).transitions.names(),
                                ownerOf(path).instances.names()));
            case PropertyExpression.Applied(PropertyExpression.Operator _, List<PropertyExpression> operands) ->
                operands.forEach(this::formula);
        }
    }

    private void require(Reference path, String kinds, Set<String> names) {
        if (!names.contains(path.last().text())) {
            throw path.last()
                    .error("%s has no %s %s%s"
                            .formatted(
                                    ownerOf(path).name,
                                    kinds,
                                    path.last(),
                                    Spelling.suggestion(path.last().text(), names)));
        }
    }

    /** Returns the module that all but the last name of a path lead down to. */
    private MemberBlock ownerOf(Reference path) {
        Resolver inside = resolver;
        for (Name instance : path.parts().subList(0, path.parts().size() - 1)) {
            inside = new Resolver(
                    resolver.modules(),
                    resolver.modules().get(inside.instance(instance).module()));
        }
        return inside.block();
    }
}

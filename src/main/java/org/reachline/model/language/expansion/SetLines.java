package org.reachline.model.language.expansion;

import com.google.common.collect.ImmutableList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.language.syntax.DeclaredName;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Statement;
import org.reachline.model.language.syntax.Template;

/**
 * All that sets constants in one configuration.
 *
 * @param layers for each of its bases that sets any, and last for itself, the lines of its modes and its own
 */
record SetLines(List<List<Line>> layers) {
    static final SetLines NONE = new SetLines(List.of());

    /** Some assignments, and the values of the loops around them. */
    record Line(Template<List<Statement.Assignment>> assignments, Bindings scope) {
        List<Statement.Assignment> at(Site site) {
            return assignments.in(scope.at(site));
        }
    }

    static List<Line> linesOf(List<Template<List<Statement.Assignment>>> assignments, DeclaredName.Element element) {
        return assignments.stream()
                .map(line -> new Line(line, (Bindings) element.scope()))
                .toList();
    }

    SetLines replacedBy(List<Line> layer) {
        return layer.isEmpty()
                ? this
                : new SetLines(ImmutableList.<List<Line>>builder()
                        .addAll(layers)
                        .add(layer)
                        .build());
    }

    /** Returns the configuration's constants. An index on a left side is read with them too, so a second reading may be needed. */
    ConstantCache constants(ExpandedText model, Name configuration) {
        Site first = Site.outsideModules(model, model.top.constants);
        ConstantCache constants = read(first, configuration);
        if (constants.firstChanged(first.sizes).isEmpty()) {
            return constants;
        }
        Site second = Site.outsideModules(model, constants);
        ConstantCache corrected = read(second, configuration);
        Optional<Site.Size> unsettled = corrected.firstChanged(second.sizes);
        if (unsettled.isPresent()) {
            Name index = unsettled.get().use();
            throw index.error("in %s, %s decides which constant is set, and that changes it from %s to %s"
                    .formatted(configuration, index, unsettled.get().value(), corrected.of(index)));
        }
        return corrected;
    }

    /** No two of one layer may set one constant, since neither comes first. */
    private ConstantCache read(Site site, Name configuration) {
        Map<String, Statement.Assignment> all = new LinkedHashMap<>();
        for (List<Line> layer : layers) {
            Map<String, Statement.Assignment> own = new LinkedHashMap<>();
            for (Line line : layer) {
                for (Statement.Assignment assignment : line.at(site)) {
                    Name constant = assignment.constant();
                    Statement.Assignment earlier = own.put(constant.text(), assignment);
                    if (earlier != null) {
                        throw constant.error("%s is set twice in %s, first at %s"
                                .formatted(
                                        constant,
                                        configuration,
                                        earlier.constant().location()));
                    }
                }
            }
            site.model.budget.spend(own.size(), configuration.location());
            all.putAll(own);
        }
        return all.isEmpty() ? site.model.top.constants : new ConstantCache(site.model, all);
    }
}

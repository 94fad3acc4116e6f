package org.reachline.model.language.expansion;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.reachline.model.language.syntax.Name;

/**
 * A definition of the top level whose indices and ranges may read constants, such as an array of constants or an enumeration. It is
 * written out when first needed, and again for each configuration that gives one of those constants another value. Not thread-safe.
 */
final class Shaped<T> {
    /** What was written out, and the constants that decided it. */
    record Form<T>(T written, Map<String, Site.Size> sizes) {}

    private final ExpandedText model;
    private final String kind;
    private final Name name;
    private final Function<Bindings, T> writer;
    private final Map<ConstantCache, Form<T>> forms = new HashMap<>();

    /** The kind goes before the name in the message that refuses a cycle. */
    Shaped(ExpandedText model, String kind, Name name, Function<Bindings, T> writer) {
        this.model = model;
        this.kind = kind;
        this.name = name;
        this.writer = writer;
    }

    Form<T> atTopLevel() {
        return in(model.top.constants);
    }

    Form<T> in(ConstantCache constants) {
        Form<T> form = forms.get(constants);
        if (form != null) {
            return form;
        }
        Form<T> usual = constants.equals(model.top.constants) ? null : atTopLevel();
        if (usual != null && usual.sizes().isEmpty()) {
            return usual;
        }
        form = model.inProgress.enter(
                kind,
                name,
                InProgress.WITH_BRACKETS,
                () -> usual != null && constants.firstChanged(usual.sizes()).isEmpty() ? usual : writeOut(constants));
        forms.put(constants, form);
        return form;
    }

    /** Whether any constant has decided its form. */
    boolean varies() {
        return !atTopLevel().sizes().isEmpty();
    }

    /** Whether one of those has another value than at the top level. */
    @SuppressWarnings("ReferenceEquality")
    boolean differsIn(ConstantCache constants) {
        return in(constants) != atTopLevel();
    }

    private Form<T> writeOut(ConstantCache constants) {
        Site site = Site.outsideModules(model, constants);
        return new Form<>(writer.apply(site.scope()), site.sizes);
    }
}

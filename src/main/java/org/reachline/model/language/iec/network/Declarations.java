package org.reachline.model.language.iec.network;

import com.google.common.base.Splitter;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.text.StringEscapeUtils;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StExpressions;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.StNames;
import org.reachline.model.language.iec.st.StTerm;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/** Reads declarations of variables with their initial values, and knows the global constants. Not thread-safe. */
final class Declarations {
    private static final Pattern BOUNDS = Pattern.compile("(?:(.+?)\\.\\.)?(.+)");

    private final GlobalConstants constants;
    private final IdentityHashMap<XmlNode, Variable> evaluated = new IdentityHashMap<>();
    private int nesting;

    Declarations(GlobalConstants constants) {
        this.constants = constants;
    }

    /** Returns the tokens of an attribute. Some editors have escaped it more than once. */
    static StLexer tokens(XmlNode element, String attribute) {
        String text = element.get(attribute);
        for (int round = 0; round < 3; round++) {
            try {
                text = StringEscapeUtils.unescapeXml(text);
            } catch (IllegalArgumentException _) {
                throw element.error("the attribute " + attribute + " has a reference to no character");
            }
        }
        return new StLexer(text, element.location(), false);
    }

    /** A parameter, if there is one, replaces the initial value. */
    Variable declare(String path, XmlNode declaration, @Nullable XmlNode parameter) {
        DataType type = DataType.named(declaration.get("Type"));
        String size = declaration.get("ArraySize");
        boolean isArray = !size.isEmpty() && !size.equals("0");
        List<Cell.Range> bounds = isArray ? dimensions(size, declaration) : List.of();
        Variable variable = Variable.of(
                path,
                Cell.Kind.VARIABLE,
                isArray && bounds.isEmpty() ? DataType.named("ARRAY") : type,
                bounds,
                declaration.location());
        if (parameter != null && !parameter.get("Value").isEmpty()) {
            initialize(variable, parameter, "Value");
        } else if (!declaration.get("InitialValue").isEmpty()) {
            initialize(variable, declaration, "InitialValue");
        }
        return variable;
    }

    /** Returns none unless all can be worked out. */
    private List<Cell.Range> dimensions(String sizes, XmlNode declaration) {
        List<String> written = Splitter.on(',').trimResults().splitToList(sizes);
        List<Cell.Range> known = written.stream()
                .flatMap(size -> bounds(size, declaration).stream())
                .toList();
        return known.size() == written.size() ? known : List.of();
    }

    private Optional<Cell.Range> bounds(String size, XmlNode declaration) {
        Matcher parts = BOUNDS.matcher(size);
        if (!parts.matches()) {
            return Optional.empty();
        }
        Optional<Long> last = number(parts.group(2), declaration);
        return parts.group(1) == null
                ? last.map(length -> new Cell.Range(0, length - 1))
                : number(parts.group(1), declaration).flatMap(first -> last.map(end -> new Cell.Range(first, end)));
    }

    /** Works out a constant expression, if that can be done. */
    Optional<Long> number(String text, XmlNode near) {
        try {
            List<StTerm> terms =
                    new StExpressions(new StLexer(text, near.location(), false), namesIn(near)).initialValue();
            return terms.size() == 1 && valueOf(terms.getFirst()) instanceof StValue.Known(long number)
                    ? Optional.of(number)
                    : Optional.empty();
        } catch (ModelException | RuntimeFault _) {
            return Optional.empty();
        }
    }

    /** A value that cannot be worked out is not tracked. Many name a pin or an address, and decide nothing. */
    private void initialize(Variable variable, XmlNode element, String attribute) {
        if (variable.cells().isEmpty()) {
            return;
        }
        try {
            List<StTerm> terms = new StExpressions(tokens(element, attribute), namesIn(element)).initialValue();
            for (int index = 0; index < Math.min(terms.size(), variable.cells().size()); index++) {
                Cell cell = variable.cells().get(index);
                StTerm term = terms.get(index);
                if (cell.type.isGeneric()) {
                    cell.type = term.type();
                }
                cell.initial = cell.type.fit(valueOf(term));
            }
        } catch (ModelException | RuntimeFault failure) {
            StValue unknown = new StValue.Untracked("the value '%s', which cannot be worked out (%s)"
                    .formatted(Excerpts.of(element.get(attribute), 60), failure.getMessage()));
            variable.cells().forEach(cell -> cell.initial = unknown);
        }
    }

    private static StValue valueOf(StTerm term) {
        return term.look(new CellStore(cell -> cell.initial));
    }

    /** Returns the global constants, as the file of an element names them. */
    StNames namesIn(XmlNode user) {
        return new StNames() {
            @Override
            public Optional<Variable> variable(String name) {
                return Optional.empty();
            }

            @Override
            public Optional<Variable> constant(String name) {
                return constants.find(name, user).map(Declarations.this::evaluate);
            }
        };
    }

    private Variable evaluate(XmlNode constant) {
        Variable value = evaluated.get(constant);
        if (value == null) {
            Limit.NESTING.check(nesting + 1L, constant.location());
            nesting++;
            value = declare(constant.name(), constant, null);
            nesting--;
            evaluated.put(constant, value);
        }
        return value;
    }
}

package org.reachline.model.language.iec.network;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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
import org.reachline.model.language.iec.st.StOperand;
import org.reachline.model.language.iec.st.StTerm;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/** Reads declarations of variables with their initial values, and knows the global constants. Not thread-safe. */
final class Declarations {
    private static final Pattern BOUNDS = Pattern.compile("(?:(.+?)\\.\\.)?(.+)");

    private final GlobalConstants constants;
    private final IdentityHashMap<XmlNode, Variable> evaluated = new IdentityHashMap<>();
    private final IdentityHashMap<XmlNode, StNames> scopes = new IdentityHashMap<>();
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

    /** A parameter, if there is one, replaces the initial value. It stands outside the type, so it sees none of its names. */
    Variable declare(Block block, XmlNode declaration, @Nullable XmlNode parameter) {
        return declare(
                block.pathOf(declaration.name()),
                block.typeOf(declaration),
                declaration,
                parameter,
                within(block.definition));
    }

    /** Returns the names that are the same for all blocks of a type: its own constants, and global ones that it does not hide. */
    StNames within(XmlNode definition) {
        return scopes.computeIfAbsent(definition, TypeScope::new);
    }

    private Variable declare(
            String path, DataType type, XmlNode declaration, @Nullable XmlNode parameter, StNames names) {
        String size = declaration.get("ArraySize");
        boolean isArray = !size.isEmpty() && !size.equals("0");
        List<Cell.Range> bounds = isArray ? dimensions(size, declaration, names) : List.of();
        Variable variable = Variable.of(
                path,
                Cell.Kind.VARIABLE,
                isArray && bounds.isEmpty() ? DataType.named("ARRAY") : type,
                bounds,
                declaration.location());
        if (parameter != null && !parameter.get("Value").isEmpty()) {
            initialize(variable, parameter, "Value", namesIn(parameter));
        } else if (!declaration.get("InitialValue").isEmpty()) {
            initialize(variable, declaration, "InitialValue", names);
        }
        return variable;
    }

    /** Returns none unless all can be worked out. */
    private List<Cell.Range> dimensions(String sizes, XmlNode declaration, StNames names) {
        List<String> written = Splitter.on(',').trimResults().splitToList(sizes);
        List<Cell.Range> known = written.stream()
                .flatMap(size -> bounds(size, declaration, names).stream())
                .toList();
        return known.size() == written.size() ? known : List.of();
    }

    private Optional<Cell.Range> bounds(String size, XmlNode declaration, StNames names) {
        Matcher parts = BOUNDS.matcher(size);
        if (!parts.matches()) {
            return Optional.empty();
        }
        Optional<Long> last = number(parts.group(2), declaration, names);
        return parts.group(1) == null
                ? last.map(length -> new Cell.Range(0, length - 1))
                : number(parts.group(1), declaration, names)
                        .flatMap(first -> last.map(end -> new Cell.Range(first, end)));
    }

    /** Works out a constant expression, if that can be done. */
    Optional<Long> number(String text, XmlNode near) {
        return number(text, near, namesIn(near));
    }

    private static Optional<Long> number(String text, XmlNode near, StNames names) {
        try {
            List<StOperand> values = new StExpressions(new StLexer(text, near.location(), false), names).initialValue();
            return values.size() == 1
                            && valueOf(values.getFirst().as(DataType.ANY)) instanceof StValue.Known(long number)
                    ? Optional.of(number)
                    : Optional.empty();
        } catch (ModelException | RuntimeFault _) {
            return Optional.empty();
        }
    }

    /**
     * A value that does not fit the variable is refused. One that cannot be worked out is not tracked, since many name a pin or an
     * address, and decide nothing.
     */
    private static void initialize(Variable variable, XmlNode element, String attribute, StNames names) {
        List<Cell> cells = variable.cells();
        if (cells.isEmpty()) {
            return;
        }
        String text = Excerpts.of(element.get(attribute), 60);
        Function<RuntimeException, StValue> unknown = failure -> new StValue.Untracked(
                "the value '%s', which cannot be worked out (%s)".formatted(text, failure.getMessage()));
        boolean isList;
        List<StOperand> values;
        try {
            StExpressions expressions = new StExpressions(tokens(element, attribute), names);
            isList = expressions.atList();
            values = expressions.initialValue();
        } catch (ModelException failure) {
            cells.forEach(cell -> cell.initial = unknown.apply(failure));
            return;
        }
        if (variable.declared().isGeneric() && isList && variable.firstIndex() == null) {
            cells.getFirst().initial = DataType.named("ARRAY").untracked();
            return;
        }
        if (values.size() > cells.size()) {
            throw element.error("the value '%s' has more elements than %s".formatted(text, variable.name()));
        }
        for (int index = 0; index < values.size(); index++) {
            Cell cell = cells.get(index);
            StTerm term;
            try {
                term = values.get(index).assignedTo(cell.type);
            } catch (ModelException failure) {
                throw new ModelException(failure, ", in the value of " + variable.name());
            }
            if (isList != (variable.firstIndex() != null) && term.type().isTracked()) {
                throw element.error("the value '%s' of %s %s"
                        .formatted(
                                text, variable.name(), isList ? "must not be a list" : "must be a list in brackets"));
            }
            if (cell.type.isGeneric()) {
                if (text.matches("[-+]?\\d[\\w#]*")) {
                    throw element.error("the value of %s needs a type, as in INT#%s, since the pin takes several"
                            .formatted(variable.name(), text));
                }
                cell.type = term.type();
            }
            try {
                cell.initial = cell.type.fit(valueOf(term));
            } catch (ModelException | RuntimeFault failure) {
                cell.initial = unknown.apply(failure);
            }
        }
    }

    private static StValue valueOf(StTerm term) {
        return term.look(new CellStore(cell -> cell.initial));
    }

    /** Returns the global constants, as the file of an element names them. */
    private StNames namesIn(XmlNode user) {
        return new StNames() {
            @Override
            public Optional<Variable> variable(String name) {
                return Optional.empty();
            }

            @Override
            public Optional<Variable> constant(String name) {
                List<XmlNode> meant = constants.find(name, user);
                for (XmlNode other : meant.stream().skip(1).toList()) {
                    if (!contentOf(other).equals(contentOf(meant.getFirst()))) {
                        throw other.error("the constant %s has another value at %s"
                                .formatted(name, meant.getFirst().location()));
                    }
                }
                return meant.stream().findFirst().map(found -> evaluate(found, namesIn(found)));
            }
        };
    }

    /** Equal texts may have different values, since each is worked out in its own file. */
    private List<Object> contentOf(XmlNode global) {
        Variable constant = evaluate(global, namesIn(global));
        return List.of(
                constant.type(),
                constant.bounds(),
                constant.cells().stream().map(cell -> cell.initial).toList());
    }

    private Variable evaluate(XmlNode constant, StNames names) {
        Variable known = evaluated.get(constant);
        if (known == null) {
            Limit.NESTING.check(nesting + 1L, constant.location());
            nesting++;
            try {
                known = declare(constant.name(), DataType.named(constant.get("Type")), constant, null, names);
            } finally {
                nesting--;
            }
            evaluated.put(constant, known);
        }
        return known;
    }

    /** The names within the file of one type. */
    private final class TypeScope implements StNames {
        private final Map<String, XmlNode> own = new HashMap<>();
        private final Set<String> variables = new HashSet<>();
        private final StNames global;

        TypeScope(XmlNode definition) {
            global = namesIn(definition);
            for (XmlNode part : definition.children()) {
                part.within("InternalConstVars", "VarDeclaration")
                        .forEach(constant -> own.put(constant.key(), constant));
                for (String group : List.of("InputVars", "OutputVars", "InternalVars")) {
                    part.within(group, "VarDeclaration").forEach(variable -> variables.add(variable.key()));
                }
            }
        }

        @Override
        public Optional<Variable> variable(String name) {
            return Optional.empty();
        }

        @Override
        public Optional<Variable> constant(String name) {
            XmlNode declaration = own.get(name);
            if (declaration != null) {
                return Optional.of(evaluate(declaration, this));
            }
            return variables.contains(name) ? Optional.empty() : global.constant(name);
        }
    }
}

package org.reachline.model.language.iec.network;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.Variable;

/**
 * One instance of a function block, a subapplication or an adapter. It is filled while the network is built, and not changed
 * afterwards. The keys of its maps are names in upper case.
 */
public final class Block {
    /** How a block reacts. */
    public enum Kind {
        BASIC,
        SIMPLE,
        COMPOSITE,
        SUBAPPLICATION,
        /** A plug or a socket, as its owner sees it: the owner sends its input events, and receives its output events. */
        ADAPTER,
        TIMER,
        RESTART,
        /** A service block that stands for the process or a network. */
        IO
    }

    /** From the controller's top, which has the empty one. */
    public final String path;

    public final Kind kind;

    /** In upper case, without a package. */
    public final String type;

    public final @Nullable Block parent;
    public final Map<String, Block> children = new LinkedHashMap<>();
    public final Map<String, Event> eventInputs = new LinkedHashMap<>();
    public final Map<String, Event> eventOutputs = new LinkedHashMap<>();
    public final Map<String, Variable> inputs = new LinkedHashMap<>();
    public final Map<String, Variable> outputs = new LinkedHashMap<>();

    /** Its inputs, outputs and internal variables. */
    public final Map<String, Variable> variables = new LinkedHashMap<>();

    /** Where an input, or a composite's output, gets its value from. */
    public final Map<String, Variable> sources = new HashMap<>();

    /** What each output has last put on its connections. */
    public final Map<String, Variable> sent = new HashMap<>();

    /** What the environment may put into each output. It is filled for I/O blocks, and for adapters that lead outside. */
    public final Map<String, Variable> received = new LinkedHashMap<>();

    /** What a simple block does for each event. */
    public final Map<Event, List<Ecc.Action>> actions = new HashMap<>();

    /** What the environment has last been sent of each input that goes with an event. It is filled like {@link #received}. */
    public final Map<String, Variable> written = new LinkedHashMap<>();

    /** False if it is in a system whose resource does not have it. It then never runs. */
    public final boolean isMapped;

    /** The element that names it and has its parameters. */
    public final XmlNode instance;

    final XmlNode definition;

    boolean isPlug;

    public @Nullable IoService service;
    public @Nullable Ecc ecc;
    public @Nullable Timer timer;

    /** The adapter at the other end of this one's connection. */
    public @Nullable Block peer;

    Block(
            String path,
            Kind kind,
            String type,
            @Nullable Block parent,
            XmlNode instance,
            XmlNode definition,
            boolean isMapped) {
        this.instance = instance;
        this.isMapped = isMapped;
        this.path = path;
        this.kind = kind;
        this.type = type;
        this.parent = parent;
        this.definition = definition;
    }

    /** Returns the path of one of its members. */
    public String pathOf(String member) {
        return path.isEmpty() ? member : path + "." + member;
    }

    /** Returns this block and all within it. */
    public Stream<Block> subtree() {
        return Stream.concat(Stream.of(this), children.values().stream().flatMap(Block::subtree));
    }

    /** Returns the standard function that it applies to its inputs, if it has no body. */
    Optional<String> function() {
        return kind == Kind.SIMPLE && !BuiltInTypes.hasBody(definition)
                ? BuiltInTypes.functionOf(type)
                : Optional.empty();
    }

    /** Returns the type of one of its variables. The user may choose that of an F_MOVE's pins. */
    DataType typeOf(XmlNode declaration) {
        DataType declared = DataType.named(declaration.get("Type"));
        if (!declared.isGeneric() || !type.equals("F_MOVE")) {
            return declared;
        }
        return instance.all("Attribute").stream()
                .filter(attribute -> attribute.get("Name").equals("DataType"))
                .map(attribute -> DataType.named(attribute.get("Value")))
                .findFirst()
                .orElse(declared);
    }

    /** Whether it runs algorithms of its own. */
    public boolean hasAlgorithms() {
        return kind == Kind.BASIC || kind == Kind.SIMPLE;
    }

    /** Tells its variables where reactions copy them to. Call it once it is wired. */
    void noteFlows() {
        variables.forEach((key, variable) -> {
            Optional.ofNullable(sources.get(key)).ifPresent(source -> source.flowsInto(variable));
            Optional.ofNullable(sent.get(key)).ifPresent(variable::flowsInto);
            Optional.ofNullable(peer).map(other -> other.outputs.get(key)).ifPresent(variable::flowsInto);
        });
    }
}

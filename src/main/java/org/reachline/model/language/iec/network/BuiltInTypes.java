package org.reachline.model.language.iec.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.StOperators;

/**
 * The types whose behaviour no file gives: timers, those that a runtime makes up from their name, and the blocks of the standard
 * functions. All others are read from the user's library, since they change between releases of 4diac. Names are in upper case.
 */
public final class BuiltInTypes {
    static final Set<String> TIMERS = Set.of("E_DELAY", "E_RDELAY", "E_CYCLE");
    static final String RESTART = "E_RESTART";

    private static final Pattern IO =
            Pattern.compile("(LOGIBUS_)?[IQ][XBWDLE]|(PUBLISH|SUBSCRIBE|CLIENT|SERVER|PUBL|SUBL)(_\\d+){1,2}|.*_HMI");
    private static final Pattern NUMBERED = Pattern.compile(
            "(AND|OR|XOR|ADD|MUL|E_SPLIT|E_MERGE|E_MUX|PUBLISH|SUBSCRIBE)(?:_BOOL)?_(\\d{1,2})(?:_BOOL)?");

    /** Where the block of the type stands. */
    private final Location location;

    BuiltInTypes(Location location) {
        this.location = location;
    }

    /** Whether the root of a file is of a type that is built in. Such a file only repeats what FORTE has. */
    public static boolean replaces(XmlNode file) {
        return isStandard(file) && has(StLexer.upper(file.get("Name")));
    }

    public static boolean has(String type) {
        return TIMERS.contains(type)
                || type.equals(RESTART)
                || NUMBERED.matcher(type).matches();
    }

    /** Whether a definition is the standard library's, and not a user's namesake. The library of 4diac 2 has no packages. */
    static boolean isStandard(XmlNode definition) {
        NameScope scope = NameScope.of(definition);
        return scope.isStandard() || (scope.own().isEmpty() && (!hasBody(definition) || isStandardCycle(definition)));
    }

    static boolean hasBody(XmlNode definition) {
        return definition
                .first("BasicFB", "SimpleFB", "FBNetwork", "SubAppNetwork")
                .isPresent();
    }

    /** The library draws E_CYCLE as a delay that starts itself again, though FORTE has a timer for it. */
    private static boolean isStandardCycle(XmlNode definition) {
        return definition.get("Name").equals("E_CYCLE")
                && definition.within("FBNetwork", "FB").stream()
                        .map(block -> block.get("Type"))
                        .toList()
                        .equals(List.of("E_DELAY"))
                && definition
                        .subtree()
                        .filter(element -> element.tag().equals("Connection"))
                        .map(line -> (line.get("Source") + ">" + line.get("Destination")).replaceAll("\\w+\\.", "."))
                        .collect(Collectors.toSet())
                        .equals(Set.of("START>.START", "STOP>.STOP", ".EO>.START", ".EO>EO", "DT>.DT"));
    }

    /** Whether it is a process output such as QX, which writes its pin on INIT too. */
    static boolean isProcessOutput(String type) {
        return type.matches("(LOGIBUS_)?Q[XBWDL]");
    }

    static boolean isIo(String type) {
        return IO.matcher(type).matches();
    }

    /** Returns the standard function that a block without a body applies to its inputs, if its type names one. */
    static Optional<String> functionOf(String type) {
        Matcher numbered = NUMBERED.matcher(type);
        String function = numbered.matches()
                ? numbered.group(1)
                : type.matches("(\\w+)2\\1")
                        ? "MOVE"
                        : type.startsWith("F_")
                                ? type.substring(2).replaceFirst("^(ADD|AND|OR|XOR|MUX)_\\d$|^(MUL|DIV)TIME$", "$1$2")
                                : "";
        return Optional.of(function).filter(StOperators::isFunction);
    }

    /** Returns what a file of the type would hold. */
    Optional<XmlNode> definition(String type) {
        if (TIMERS.contains(type)) {
            return type(
                    List.of(event("START", List.of("DT")), event("STOP", List.of())),
                    events(List.of("EO")),
                    variables(List.of("DT"), "TIME"),
                    List.of());
        }
        if (type.equals(RESTART)) {
            return type(List.of(), events(List.of("COLD", "WARM", "STOP")), List.of(), List.of());
        }
        Matcher numbered = NUMBERED.matcher(type);
        if (!numbered.matches()) {
            return Optional.empty();
        }
        int count = Integer.parseInt(numbered.group(2));
        return switch (numbered.group(1)) {
            case "E_SPLIT" -> relay(List.of("EI"), numbered("EO", count));
            case "E_MERGE" -> relay(numbered("EI", count), List.of("EO"));
            case "E_MUX" -> multiplexer(count);

            case "PUBLISH" -> communication("REQ", numbered("SD_", count), "CNF", List.of());
            case "SUBSCRIBE" -> communication("RSP", List.of(), "IND", numbered("RD_", count));
            case "ADD", "MUL" -> operator(count, type.contains("_BOOL") ? "BOOL" : "ANY");
            default -> operator(count, type.contains("_BOOL") ? "BOOL" : "ANY_BIT");
        };
    }

    private Optional<XmlNode> operator(int count, String pins) {
        return type(
                List.of(event("REQ", numbered("IN", count))),
                List.of(event("CNF", List.of("OUT"))),
                variables(numbered("IN", count), pins),
                variables(List.of("OUT"), pins));
    }

    /** A simple block that answers each input with all outputs. */
    private Optional<XmlNode> relay(List<String> inputs, List<String> outputs) {
        List<XmlNode> actions = outputs.stream()
                .map(output -> node("ECAction", Map.of("output", output), List.of()))
                .toList();
        List<XmlNode> states = inputs.stream()
                .map(input -> node("ECState", Map.of("name", input), actions))
                .toList();
        return type(events(inputs), events(outputs), List.of(), List.of(), node("SimpleFB", Map.of(), states));
    }

    /** It sends EO, with the position of the input that has come as K. */
    private Optional<XmlNode> multiplexer(int count) {
        List<XmlNode> body = new ArrayList<>();
        for (int position = 0; position < count; position++) {
            XmlNode text = node("ST", Map.of("text", "K := " + position + ";"), List.of());
            body.add(node("Algorithm", Map.of("name", "EI" + (position + 1)), List.of(text)));
        }
        return type(
                events(numbered("EI", count)),
                List.of(event("EO", List.of("K"))),
                List.of(),
                variables(List.of("K"), "UINT"),
                node("SimpleFB", Map.of(), body));
    }

    private Optional<XmlNode> communication(String request, List<String> sent, String answer, List<String> received) {
        return type(
                List.of(event("INIT", List.of("QI", "ID")), event(request, joined(List.of("QI"), sent))),
                List.of(
                        event("INITO", List.of("QO", "STATUS")),
                        event(answer, joined(List.of("QO", "STATUS"), received))),
                joined(
                        joined(variables(List.of("QI"), "BOOL"), variables(List.of("ID"), "WSTRING")),
                        variables(sent, "ANY")),
                joined(
                        joined(variables(List.of("QO"), "BOOL"), variables(List.of("STATUS"), "WSTRING")),
                        variables(received, "ANY")));
    }

    private Optional<XmlNode> type(
            List<XmlNode> eventInputs,
            List<XmlNode> eventOutputs,
            List<XmlNode> inputs,
            List<XmlNode> outputs,
            XmlNode... body) {
        List<XmlNode> parts = new ArrayList<>(List.of(body));
        parts.add(node(
                "InterfaceList",
                Map.of(),
                List.of(
                        node("EventInputs", Map.of(), eventInputs),
                        node("EventOutputs", Map.of(), eventOutputs),
                        node("InputVars", Map.of(), inputs),
                        node("OutputVars", Map.of(), outputs))));
        return Optional.of(node("FBType", Map.of(), parts));
    }

    private List<XmlNode> events(List<String> names) {
        return names.stream().map(name -> event(name, List.of())).toList();
    }

    private XmlNode event(String name, List<String> with) {
        return node(
                "Event",
                Map.of("name", name),
                with.stream()
                        .map(variable -> node("With", Map.of("var", variable), List.of()))
                        .toList());
    }

    private List<XmlNode> variables(List<String> names, String type) {
        return names.stream()
                .map(name -> node("VarDeclaration", Map.of("name", name, "type", type), List.of()))
                .toList();
    }

    private XmlNode node(String tag, Map<String, String> attributes, List<XmlNode> children) {
        return new XmlNode(tag, attributes, "", children, location);
    }

    private static List<String> numbered(String prefix, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> prefix + number)
                .toList();
    }

    private static <T> List<T> joined(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}

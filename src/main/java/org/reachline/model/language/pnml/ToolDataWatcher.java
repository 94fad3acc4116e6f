package org.reachline.model.language.pnml;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Excerpts;

/**
 * Sees every element of a PNML document, whichever part of the reader takes or skips it, and notes all that is not
 * {@link HarmlessData}. Names, notes and graphics are layout, but for the tool data in them. Not thread-safe.
 */
final class ToolDataWatcher implements XmlCursor.Watcher {
    private static final int MOST_TOOLS = 20;
    private static final int MOST_WORDS = 5;
    private static final int LONGEST_WORD = 100;

    private final Collection<String> ignoredTools;
    private final Deque<Open> open = new ArrayDeque<>();
    private final Map<String, UnreadToolData> unread = new LinkedHashMap<>();

    /** @param tool is null outside tool data */
    private record Open(Element element, @Nullable String tool, boolean layout) {}

    ToolDataWatcher(Collection<String> ignoredTools) {
        this.ignoredTools = ignoredTools;
    }

    List<UnreadToolData> unread() {
        return List.copyOf(unread.values());
    }

    @Override
    public void enter(Element element) {
        Open parent = open.peek();
        String name = element.name();
        if (name.equals(Labels.TOOL_DATA)) {
            String tool = element.attributes().getOrDefault("tool", "");
            enterToolData(element, tool.isBlank() ? UnreadToolData.UNNAMED : tool);
        } else if (parent != null && parent.tool() != null) {
            boolean isCapacity = parent.element().name().equals("capacity") && Setting.holdsValue(element);
            if (!isCapacity && !HarmlessData.isOfTool(parent.tool(), name)) {
                note(parent.tool(), "<" + name + ">", element);
            }
            enterToolData(element, parent.tool());
        } else {
            boolean besideTheNet = open.size() == 1 && !name.equals("net");
            boolean layout = (parent != null && parent.layout()) || Labels.isNetData(name);
            if (besideTheNet && !layout && !HarmlessData.isBesideTheNet(name)) {
                note(UnreadToolData.UNNAMED, "<" + name + ">", element);
            } else if (!besideTheNet && !layout) {
                noteAttributes(UnreadToolData.UNNAMED, element, attribute -> HarmlessData.isAttribute(name, attribute));
            }
            open.push(new Open(element, null, layout || besideTheNet));
        }
    }

    private void enterToolData(Element element, String tool) {
        boolean isCapacity = element.name().equals("capacity");
        noteAttributes(
                tool,
                element,
                attribute -> HarmlessData.isOfTool(tool, attribute)
                        || (isCapacity && Element.VALUE_HOLDERS.contains(attribute)));
        String key = element.attributes().get("key");
        if (key != null && !HarmlessData.isOfTool(tool, key)) {
            note(tool, "key=\"" + key + "\"", element);
        }
        open.push(new Open(element, tool, false));
    }

    @Override
    public void text() {
        Open parent = open.element();
        if (parent.tool() != null && parent.element().name().equals(Labels.TOOL_DATA)) {
            note(parent.tool(), "bare text", parent.element());
        }
    }

    @Override
    public void leave() {
        open.pop();
    }

    private void noteAttributes(String tool, Element element, Predicate<String> harmless) {
        for (String attribute : element.attributes().keySet()) {
            if (!harmless.test(attribute)) {
                note(tool, attribute + "=", element);
            }
        }
    }

    private void note(String tool, String word, Element where) {
        if (ignoredTools.contains(tool) || (unread.size() == MOST_TOOLS && !unread.containsKey(tool))) {
            return;
        }
        UnreadToolData soFar = unread.computeIfAbsent(
                tool, _ -> new UnreadToolData(Excerpts.of(tool, LONGEST_WORD), new ArrayList<>(), where.location()));
        String excerpt = Excerpts.of(word, LONGEST_WORD);
        if (soFar.words().size() < MOST_WORDS && !soFar.words().contains(excerpt)) {
            soFar.words().add(excerpt);
        }
    }
}

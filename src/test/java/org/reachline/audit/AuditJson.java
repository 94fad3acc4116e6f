package org.reachline.audit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** The audit's JSON, which shares no types with the product's. */
final class AuditJson {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private AuditJson() {}

    /** A reply as it came: a tree, or a text node if it is no JSON. */
    static JsonNode reply(String text) {
        try {
            return text.isBlank() ? TextNode.valueOf(text) : MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            return TextNode.valueOf(text);
        }
    }

    static <T> List<T> readLines(Path file, Class<T> type) throws IOException {
        try (var values = MAPPER.readerFor(type).<T>readValues(file.toFile())) {
            return values.readAll();
        }
    }

    static void writeLines(Path file, List<?> values) throws IOException {
        Files.writeString(file, values.stream().map(AuditJson::line).collect(Collectors.joining()));
    }

    static String line(Object value) {
        return MAPPER.valueToTree(value) + "\n";
    }
}

package org.reachline.cli.output;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.reachline.check.report.Printable;

/** Standard error for logs and stack traces, which quote users' names. Thread-safe. */
public final class PrintableLog extends PrintStream {
    public PrintableLog() {
        super(new FileOutputStream(FileDescriptor.err), true, StandardCharsets.UTF_8);
    }

    @Override
    public void print(String text) {
        super.print(Printable.lines(String.valueOf(text)));
    }
}

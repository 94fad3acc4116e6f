package org.reachline.cli;

/** A picocli command that another module's jar adds, as a {@link java.util.ServiceLoader service} of this type. */
public interface ModuleCommand {}

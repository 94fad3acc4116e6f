/** The options that several commands share. */
package org.reachline.cli.option;

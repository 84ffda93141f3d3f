"""Prints, as JSON, what the installed Patroni makes of the files in the arguments.

Arguments: the server's server_version_num, a JSON object that overrides keys of bootstrap.dcs,
a JSON array with the first node's files, whether each node's last file is a capture, and this node's
files, of which a later one overrides an earlier one. No error message quotes a file, because it may hold secrets.
"""

import copy
import inspect
import json
import logging
import os
import re
import sys

import yaml
from patroni.config import Config
from patroni.dcs import Member
from patroni.postgresql.validator import transform_postgresql_parameter_value
from patroni.utils import parse_bool, parse_int, patch_config
from patroni.version import __version__

DYNAMIC_SECTION = "/bootstrap/dcs"
DURABILITY_KEY = re.compile(DYNAMIC_SECTION + r"(/postgresql/parameters)?/(synchronous_\w+|fsync)")
DURABILITY_DEFAULTS = {
    "fsync": True,
    "synchronous_commit": True,
    "synchronous_mode": False,
    "synchronous_mode_strict": False,
    "synchronous_node_count": 1,
    "synchronous_standby_names": "",
}


def add_locations(locations, file, prefix, node):
    if isinstance(node, yaml.MappingNode):
        for key, value in node.value:
            pointer = f"{prefix}/{key.value}"
            locations[pointer] = f"{os.path.basename(file)}, line {key.start_mark.line + 1}"
            add_locations(locations, file, pointer, value)


def load_files(files, has_capture):
    content, locations = {}, {}
    for file in files:
        try:
            if has_capture and file == files[-1]:
                # A capture has these sections whole, so a key that it lacks is not set.
                content.pop("tags", None)
                (content.get("bootstrap") or {}).pop("dcs", None)
            with open(file, encoding="utf-8") as stream:
                text = stream.read()
            patch_config(content, yaml.safe_load(text))
            add_locations(locations, file, "", yaml.compose(text, yaml.SafeLoader))
        except yaml.MarkedYAMLError as error:
            sys.exit(f"{file}, line {error.problem_mark.line + 1}: expected YAML")
        except OSError as error:
            sys.exit(f"cannot read the configuration file {file}: {error.strerror}")
        except (AttributeError, ValueError, yaml.YAMLError):
            sys.exit(f"{file}: expected a YAML mapping in UTF-8")
    return content, locations


def get_normalized_value(content, pointer, default=None):
    """Returns the value at pointer in one spelling, or default if there is none."""
    for key in pointer.split("/")[1:]:
        content = content.get(key) if isinstance(content, dict) else None
    if content is None:
        return default
    switch = parse_bool(content)
    return str(content).lower() if switch is None else switch


def adopt_dynamic_section(content, locations, first_files, has_capture):
    """Replaces bootstrap.dcs with that of the first node, which stores it in etcd for all."""
    first_content, first_locations = load_files(first_files, has_capture)
    for pointer in [key for key in locations if key.startswith(DYNAMIC_SECTION)]:
        location = locations.pop(pointer)
        default = DURABILITY_DEFAULTS.get(os.path.basename(pointer))
        allowed_values = (None, get_normalized_value(first_content, pointer, default))
        if DURABILITY_KEY.fullmatch(pointer) and get_normalized_value(content, pointer) not in allowed_values:
            sys.exit(
                f"{location}: {os.path.basename(pointer)} differs from the first node's bootstrap.dcs, "
                "but a cluster has one value; copy it from `patronictl show-config`"
            )
    dynamic = (first_content.get("bootstrap") or {}).get("dcs") or {}
    content["bootstrap"] = dict(content.get("bootstrap") or {}, dcs=dynamic)
    locations.update({key: value for key, value in first_locations.items() if key.startswith(DYNAMIC_SECTION)})


def transform_parameters(version, parameters):
    """Returns the parameters that Patroni passes to the server, which omit the invalid ones."""
    # Patroni 3.0.3 added a fourth argument: the names that the server knows.
    argument_count = len(inspect.signature(transform_postgresql_parameter_value).parameters)
    transformed = {
        name: transform_postgresql_parameter_value(*(version, name, value, [name])[:argument_count])
        for name, value in parameters.items()
        if value is not None
    }
    return {name: str(value) for name, value in transformed.items() if value is not None}


def list_enabled_tags(tags, locations):
    """Includes nofailover and nosync if the node's priority implies them. An explicit tag takes precedence."""
    enabled = [name for name, value in tags.items() if value]
    for tag, priority_name in (("nofailover", "failover_priority"), ("nosync", "sync_priority")):
        priority = parse_int(tags.get(priority_name))
        if tags.get(tag) is None and priority is not None and priority <= 0:
            if not hasattr(Member, priority_name):
                sys.exit(
                    f"{locations.get('/tags/' + priority_name)}: the installed Patroni {__version__} would ignore "
                    f"{priority_name}: {priority}; install your cluster's version, or write {tag}: true"
                )
            enabled.append(tag)
    return enabled


def resolve_files(version, overrides, first_files, has_capture, files):
    content, locations = load_files(files, has_capture)
    if first_files and first_files != files:
        adopt_dynamic_section(content, locations, first_files, has_capture)
    if overrides:
        patch_config(content, {"bootstrap": {"dcs": overrides}})
        locations.update({f"/bootstrap/dcs/{name}": "database.settings" for name in overrides})
    local = copy.deepcopy(content)
    # Patroni would read its cache in the user's data directory.
    local["postgresql"] = dict(local.get("postgresql") or {}, data_dir="/nonexistent")
    os.environ[Config.PATRONI_CONFIG_VARIABLE] = yaml.safe_dump(local)
    configuration = Config(None)
    configuration.set_dynamic_configuration(configuration.get("bootstrap", {}).get("dcs") or {})
    mode = str(configuration.dynamic_configuration.get("synchronous_mode")).lower()
    if mode == "quorum" and int(__version__.split(".")[0]) < 4:
        sys.exit(f"synchronous_mode: quorum needs Patroni 4; the installed {__version__} would run it async")
    return {
        "content": content,
        "locations": locations,
        "dynamic": configuration.dynamic_configuration,
        "parameters": transform_parameters(version, configuration["postgresql"]["parameters"]),
        "enabled_tags": list_enabled_tags(configuration.get("tags", {}), locations),
        "base_file": configuration["postgresql"].get("custom_conf"),
        "ttl_seconds": configuration["ttl"],
        "loop_seconds": configuration["loop_wait"],
    }


logging.disable(logging.CRITICAL)
try:
    result = resolve_files(*map(json.loads, sys.argv[1:5]), sys.argv[5:])
    print(json.dumps(result, default=str))
except Exception as failure:
    sys.exit(f"Patroni cannot load {', '.join(sys.argv[5:])}: {type(failure).__name__}")

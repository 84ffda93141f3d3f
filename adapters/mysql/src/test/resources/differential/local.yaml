configurations: {team: {server: my.cnf, group_suffix: .shop}}

//! How much memory this process may use.

use std::fs::read_to_string;
use std::path::Path;

pub fn memory_limit() -> u64 {
    let info = rustix::system::sysinfo();
    let memberships = read_to_string("/proc/self/cgroup").unwrap_or_else(|_| "0::/".into());
    let of_cgroups = cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships);
    (info.totalram * u64::from(info.mem_unit)).min(of_cgroups.unwrap_or(u64::MAX))
}

/// Each group above a process's own binds it too. A container may see its own at the root, under none of its names.
fn cgroup_limit(root: &Path, memberships: &str) -> Option<u64> {
    let of_hierarchy = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            _ => (root.join(controllers.split(',').find(|it| *it == "memory")?), "memory.limit_in_bytes"),
        };
        let limit = |group| read_to_string(root.join(group).join(file)).ok()?.trim().parse::<u64>().ok();
        Path::new(group).ancestors().filter_map(limit).min()
    };
    memberships.lines().filter_map(of_hierarchy).min()
}

#[test]
fn the_lowest_limit_of_a_cgroup_and_those_above_it_holds_in_both_versions() {
    let limit = |memberships: &str, files: &[(&str, &str)]| {
        let root = tempfile::tempdir().unwrap();
        for (name, limit) in files {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{limit}\n")).unwrap();
        }
        cgroup_limit(root.path(), memberships)
    };
    assert_eq!(limit("0::/\n", &[("memory.max", "7")]), Some(7));
    assert_eq!(limit("0::/\n", &[("memory.max", "max")]), None);
    let nested = [("a/memory.max", "7"), ("a/b/memory.max", "max"), ("a/c/memory.max", "3")];
    assert_eq!(limit("0::/a/b\n", &nested), Some(7));
    assert_eq!(limit("0::/a/c\n", &nested), Some(3));
    let first = [("memory/memory.limit_in_bytes", "9"), ("memory/a/memory.limit_in_bytes", "5")];
    assert_eq!(limit("4:memory:/a\n0::/\n", &first), Some(5));
    assert_eq!(limit("5:cpu,cpuacct:/a\n4:memory:/docker/unseen\n", &first), Some(9));
}
